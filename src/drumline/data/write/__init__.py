"""The commit of `write_parquet` and `drop_partitions`."""
