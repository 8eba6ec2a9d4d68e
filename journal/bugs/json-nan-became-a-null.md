# A bare NaN in NDJSON became a null

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A float NaN that DuckDB or Python had written came back as a null.

**Cause.** pandas' users write `NaN` for a missing value, and the reader took every one for that.

**Fix.** Among texts or integers it can only be a missing value, and stays a null. Among floats the read is refused until `nan_as_null` says which it is. The option is not in fingerprints, and runs of earlier releases need none. Keeping NaNs decodes each such chunk again in Python.

Always keeping it was weighed, and not built. 0.6.0 documented the null, so a program with `fill_null` or `drop_nulls` would have trained on NaNs without a word.

**Test.** `tests/data/test_text_files.py`: `test_a_bare_nan_among_floats_is_read_as_the_user_says`.
