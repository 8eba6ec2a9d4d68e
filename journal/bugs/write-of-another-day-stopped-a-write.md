# A write of another day stopped a sound write

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** While a lone controller was away for 7 s, one of two jobs that wrote different days failed. A stored write that
another day's write had stopped stayed in doubt through every retry.

**Cause.** Any call that began stopped a closing write after 5 s. It also deleted the staging folder, which was the only proof
that the write was not made.

**Fix.** A call that begins spares other partitions' writes. Whoever stops a logged write leaves an empty file as proof. A named
write that was stopped begins again, twice at most, if its old files are unchanged and no other call claims them. Receipts'
numbers could have been the proof, but only 32 are kept.

**Test.** `test_a_write_that_begins_spares_one_that_is_about_to_commit_other_partitions` in `tests/data/test_commits.py`, and the
last two tests of `tests/steps/test_stored_writes.py`.
