"""Delta Lake and Iceberg tables. Their libraries say which files are live, and `data/formats` reads those."""
