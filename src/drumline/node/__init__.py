"""One machine: its slots, workers, object store and checkpoint copies."""
