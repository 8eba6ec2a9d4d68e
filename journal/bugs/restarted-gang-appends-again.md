# A restarted gang appended the rows of lost steps again

**Found by** an independent check of the writes that start again (a model).

**How it showed.** A rank read a table, added its epoch's row and wrote the table back. After a member's loss the repeated epochs had two rows each, with exit code 0.

**Cause.** A repeated write with rows from memory was always made again, since it might replace its epoch's rows.

**Fix.** It is passed over where the table provably has its rows. Its plan must only put the whole table and rows from memory together, with sorts, and with filters that keep the new rows. An earlier generation must have appended equal rows at the same place in the loop.
Each write since must have been such an append too, with no other filter, on files that nobody had changed or deleted. So a program that drops the rows of lost steps itself, in any way, appends them again.
Going by the files' names alone failed, since Polars can rewrite a file under its name. Each append in a gang therefore costs one more listing and one more call to the program.

**Still open.** Rows that differ from the lost step's, as by a time, are appended. Passing over those would lose the rows of a loop that takes them from a queue, and the two cannot be told apart.
So are the rows of a write that changes the old ones or has a filter that moves, since nothing shows that the lost step's rows are left. The notes end with the program, so a restarted program's gang appends again too.

**Test.** `tests/data/engine/test_appends_in_a_gang.py`, with expected failures for what is open.
