"""Moving a gang off slow machines: notice, probe, try a new generation beside the old, and switch."""
