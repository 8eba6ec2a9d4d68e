"""Jobs, their attempts, their keys and their logs."""
