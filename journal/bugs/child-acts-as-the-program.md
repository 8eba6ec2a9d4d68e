# A child process acted as the job's program

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A submitted sweep ran a training script three times with `subprocess`, and got the first result three
times. A child's `dl.once` overwrote the program's record.

**Cause.** Any process with `$DRUMLINE_JOB` joined as the job's program and numbered its calls from 0, and the
controller took an equal number for a repeated request.

**Fix.** Only the process that the node started is the program. A child opens a job of its own, so its runs are not
resumed after a restart and it has the default priority. The controller refuses a repeated call that has another name.

**Test.** `test_the_calls_of_a_child_process_are_its_own` in `tests/training/test_rerun_identity.py`.
