# A rewrite was repeated after a compaction, or by way of a second folder

**Found by** independent checks of the writes that start again (models).

**How it showed.** A submitted program doubled a column in place and was killed. Its next attempt doubled it again, with exit code 0, if a task or another program had compacted the table in between.
So did a task that wrote the new rows to a second folder and copied them back.

**Cause.** Only a worker's direct rewrite left a mark in its files' names, and only a worker's compaction passed it on.

**Fix.** The program's rewrites leave a mark too, and every write over its own input passes on the newest four, whoever makes it. The program keeps, for each of its workers' writes, the folders that the rows came from, so a write
to one of those counts as a rewrite. It costs a second call to the program for each such write, and up to 64 more characters in a rewritten table's file names.

Rows that leave Drumline's sight carry no mark. If another library compacts the table after the new attempt has begun, its files look just like new input that the program has fetched. If a task reads the table with another library, its
write looks just like an export of new rows. A refusal there would stop each restarted program that fetches or exports, so both stay known issues.

**Test.** `test_a_restarted_programs_task_does_not_repeat_its_rewrite` in `tests/data/engine/test_repeated_task_writes.py`, and `tests/data/engine/test_rewrites.py`.
