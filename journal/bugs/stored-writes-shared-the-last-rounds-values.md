# Stored writes shared the last round's values

**Found by** an independent check of steps (a model).

**How it showed.** A loop set `Config.rate` and called `dl.later(rows.write_parquet, ...)`. Every folder got the last rate's rows, with no fault and exit code 0.

**Cause.** Each call was pickled in its own round, but cloudpickle gives all pickles of a class one class, with the attributes that were loaded last. A dataset that several calls shared was pickled only when the step had returned.

**Fix.** Each call is loaded with its own copies of the script's classes. Shared rows are made from the pickle of a call that uses them.

**Test.** `test_each_write_has_the_scripts_values_of_its_own_round` in `tests/steps/test_scripts_definitions.py`.
