# Data was skipped for its name

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** `accounts/**/*.csv` gave 2 of 8 rows, without `_system/`, `_2027.csv` and `sales.tmp/`.

**Cause.** Every name with a leading underscore, and every folder with an unfinished file's ending, counted as a writer's.

**Fix.** Only names that writers are known to use are passed over. Another such file raises `InputError` if it has bytes and the
data's extension, and `leftovers=` settles it. Programs that relied on skipping `_old.csv` need that option.

**Test.** `tests/data/test_silent_changes.py`: `test_data_under_a_leftovers_name_is_not_passed_over`.
