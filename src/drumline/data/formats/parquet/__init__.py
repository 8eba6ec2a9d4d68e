"""Reads Parquet, and adds to the files that Polars writes."""
