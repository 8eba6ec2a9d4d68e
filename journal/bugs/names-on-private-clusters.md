# Names meant other runs on private clusters

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A run that a task trained was deleted at exit. Workers loaded an older model than the program. A
refused call hid a finished run, and `Checkpoint.run` loaded another folder's run.

**Cause.** Only the program noted and looked up names, it went by the time of a note that was written before any run
existed, and ids count from `r1` in every folder.

**Fix.** `training/names.py` resolves every name in the program, also for workers. Where several folders have used a
name, their controllers are asked, the newest first, which may start their clusters for a moment. `Checkpoint.run` names
its folder.

**Test.** The last two tests in `tests/launch/test_kept_runs.py`.
