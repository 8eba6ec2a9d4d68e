"""Which files a source stands for, and the reading of their bytes from a disk or from S3."""
