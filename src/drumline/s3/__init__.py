"""The client of S3-compatible stores, which the engine and the backup share."""
