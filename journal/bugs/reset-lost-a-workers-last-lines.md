# A worker that ended just after a reset lost its last lines

**Found by** reading the code that repeats output after a reset.

**Cause.** The node forgot a worker's recent lines when it ended, before the program had dialled again.

**Fix.** It keeps them for 10 s more, and sends them to a program that asks for that worker. That is at most 256 KiB for each.

**Test.** `test_a_worker_that_ended_just_after_a_reset_keeps_its_last_lines` in `tests/node/test_workers.py`.
