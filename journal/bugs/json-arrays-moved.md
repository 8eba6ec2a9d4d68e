# Items of JSON arrays moved between rows

**Found by** an independent check of the file connectors (a model).

**How it showed.** `[1], [2,2], [3,3], [4,4,4]` became `[1,2], [2,3], [3,4], [4,4]`.

**Cause.** Polars does not check each row's length for a `pl.Array`.

**Fix.** They are parsed as lists, and then cast.

**Test.** `tests/data/test_silent_changes.py`: `test_json_arrays_of_other_lengths_are_bad_values`.
