# An overwrite destroyed a Delta or Iceberg table

Readers knew such a table by its log, but the writer looked only for files that end in `.parquet`, and deleted the live ones. It now asks the readers' question of each folder below its own, and of those above a partition or `data`, also through links. `tests/data/test_whole_tables.py` has the test.
