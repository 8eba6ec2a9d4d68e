# A null for an array of arrays was refused in JSON

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** A null in a column of `pl.Array(pl.Float32, (2, 2))` raised `InputError`. Release 0.4.0 read it.

**Cause.** Arrays are read as lists and cast, to check their lengths. Polars' strict cast takes the null's inner nulls for lost
values.

**Fix.** The cast is not strict. A wrong length still fails it. Casting one level at a time was tried, and failed within structs.

**Test.** `tests/data/test_silent_changes.py`: `test_a_json_array_of_arrays_may_be_null`.
