# A warm table with a function as `init` could not restart

**Found by** an independent check of the gang and its tables (a model).

**How it showed.** A lost member ended the run with a `ResumeError`.

**Cause.** Such a table's rows are made at once, even where the checkpoint had not kept those of set-up.

**Fix.** They are made early only if there are any. It costs nothing.

**Test.** `tests/training/tables/test_combinations.py`.
