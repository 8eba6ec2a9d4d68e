# An object with brackets in its name was read as a glob

**Found by** an independent check of the clients and connectors (a model).

**How it showed.** `s3://bucket/x[1].csv` read `x1.csv`, though both existed.

**Cause.** On S3 a path with a wildcard was never tried as a name, as it is on a disk.

**Fix.** One with a bracket is, which costs a request.

**Test.** `tests/data/test_silent_changes.py`: `test_an_object_whose_name_has_brackets_is_read_as_a_file_would_be`.
