# A restarted gang appended the rows of lost steps again

**Found by** an independent check of the writes that start again (a model).

**How it showed.** A rank read a table, added its epoch's row and wrote the table back. After a member's loss the repeated epochs had two rows each, with exit code 0.

**Cause.** A repeated write with rows from memory was always made again, since it might replace its epoch's rows.

**Fix.** Only where the lost write was [the table's last](restarted-gang-repeats-a-join.md). Passing over every append whose rows the table provably had was tried, and undone.
An independent check (a model) ran a loop that reads its newest row back. It got a later lost step's row, and trained another model, where it had only had rows twice.
Both are right only if the table is put back to the checkpoint's, and its files of then are gone.

**Still open.** Several lost appends are all made again. So is one whose rows differ, as by a time, since a loop may take them from a queue. The notes end with the program, so a restarted program's gang appends again too.

**Test.** `tests/data/engine/test_rewrites_in_a_gang.py` has the expected failures, and `test_a_repeated_step_reads_back_its_own_row_as_the_last`, which the trial broke.
