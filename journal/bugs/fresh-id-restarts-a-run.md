# A fresh id sent a run back to step 0

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** After a lost machine, a run began anew because it logged a tag from `os.urandom`, had an id and a
smaller gang, or read rows staged in a temporary folder. Meanwhile its name gave a half-trained model.

**Cause.** Only draws of 16 bytes were fresh names, a trial that could not run counted as failed, and a dataset counted
by its path.

**Fix.** Any draw from the system is a fresh name, and such a run goes on unless a trial shows a difference. An
unfinished run keeps the folder that it first read, within one try. A name passes over the run that a restarted job
trains in place of a finished one. The first
version took the old folder unchecked, and a second check (a model) got another round's rows that way. The bytes of both
folders are now compared, for local files up to 4 GiB.

**Test.** The tests of fresh ids and staged rows in `tests/training/test_rerun_values.py`, and
`test_a_name_gives_the_finished_run_while_a_retry_replaces_it` in `tests/control/test_keys.py`.
