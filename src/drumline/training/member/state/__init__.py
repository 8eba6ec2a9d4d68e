"""One rank's state: what goes into a snapshot, and what comes back from a checkpoint."""
