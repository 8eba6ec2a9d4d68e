# A write's own listings counted as a run's input

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A training function called `write_parquet`. Any new file in any folder above that table, even Slurm's own output, made a retry train the finished run again, or refuse it. A gang that wrote a table in each epoch was refused after its program's restart, because `scores/*` had changed.

**Cause.** A write lists the folders above its table, to find rival writes and other spellings of a partition, and opens the parent to sync it. The kernel's watch cannot tell whose open it is. The search for rivals (9def5425) made it reach every folder above.

**Fix.** Those three opens go through `unwatched`, by a path that the watch passes over. Listings of the table itself still count. Filtering in the program was rejected, since it would also hide the user's own listing of such a folder. It costs one more open each.

**Test.** `tests/training/test_gangs_tables.py`. Three of its four cases failed before.
