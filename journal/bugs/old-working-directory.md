# Workers ran in the folder of the first connection

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A program went through three experiment folders with `os.chdir`, and trained the first experiment
three times.

**Cause.** The folder was read once for a session.

**Fix.** Each task, actor and stage [carries its caller's folder](../what-workers-inherit.md). Retiring pooled workers
on a change was rejected, since tasks that were already queued would run in the new folder.

**Test.** `tests/runtime/test_as_the_program.py`: `test_each_call_runs_in_the_programs_folder_at_that_moment`.
