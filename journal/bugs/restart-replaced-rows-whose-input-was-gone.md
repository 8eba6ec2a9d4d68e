# A restart replaced rows whose input was gone

**Found by** an independent check (a model).

**How it showed.** A night wrote its inbox to a partition and deleted those files. After a restart the inbox held one
new log, and the write replaced 2,000 rows with it. Rows that a server had read from a table were likewise written over
it again.

**Cause.** A write that matched no earlier one was given the right to delete that one's files, on the assumption that
any write can be made again.

**Fix.** A write notes a short mark of each file that it reads. It is replaced only while those files are there and
unchanged, and input that the job wrote counts by its own sources. Rows from memory are replaced only by a retry with
`overwrite=True`. A first version accepted a staged copy as the source, and so left the only copy of the rows in a
forgotten scratch folder. The cost is up to 56 KiB in a note, and a refusal where a restart overwrites a table with new
timings.

**Test.** `test_rows_whose_input_has_gone_are_not_replaced` in `tests/data/engine/test_repeated_writes.py`.
