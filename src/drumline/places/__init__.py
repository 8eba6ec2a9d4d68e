"""What disks and S3 have in common: a file as it was listed, and what its name shows."""
