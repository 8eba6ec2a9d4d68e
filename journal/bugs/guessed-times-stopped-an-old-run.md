# An unused column of times stopped a run of 0.4.0

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** A run on CSV files with nanoseconds, or under a folder `day=27-01-05`, could not be resumed after the upgrade,
though it never used that column.

**Cause.** A fingerprint holds every guessed type, and those guesses had [changed](dates-changed-silently.md).

**Fix.** The earlier guesses are tried too. Such a run's saved blocks are then made again and compared, which costs each resume a
pass, so one that did use the changed values is still refused. So is a run on a Parquet file of no bytes, or with a name in
`null_values=` that is no column: rows or nulls were lost there without a word, which was worse.

**Test.** `tests/training/test_earlier_terms.py`: `test_a_run_of_0_4_resumes_unless_it_used_a_time_that_is_now_guessed_otherwise`.
