# A name gave the run with the highest id

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A backfilled night trained its model, loaded its name, and got a later night's. A retry that went
back to its first settings published the rejected model of its second.

**Cause.** Runs were ordered by id, but a retry comes back to an old one. The job asked the controller even for a name
that it had just trained.

**Fix.** A run is ranked when it is opened or saves, and the backup keeps the rank. One that a retry returns passes its
own job's other runs. In a submitted job and its workers, a name means the run that `train` last returned, unless an
earlier attempt had gone on from that run to another, which the program may have skipped. A rank that changes after the
last copy does not reach the backup. A second check (a model) broke the first version twice. A returned run passed other
jobs' later runs, so an old night's retry rolled the model back. And the job's own run hid one that its child process
had trained since, which now counts as the job's. If the script was edited, the skipped run may have been removed
instead, so the load is refused.

**Test.** `test_a_name_means_the_run_that_was_saved_last_whatever_its_id` in `tests/control/test_keys.py`, and the tests
of names in `tests/training/test_retry_edits.py`.
