# After the upgrade, a job of 0.4.0 could not load its name again

**Found by** an independent check of upgrades (a model).

**How it showed.** A job of 0.4.0 had finished `train(name="m", init_from="m")`. Its unedited retry raised `ResumeError`: the load was "at another place".

**Cause.** A place is a digest of the running lines. These include two of the starter's, and one had been indented since.

**Fix.** The starter's lines count as 0.4.0 had them, whatever they are now. It costs nothing.

**Test.** The warm start in `test_a_retried_job_of_0_4_0_is_not_trained_on_its_own_result`, in `tests/training/test_rerun_upgrades.py`.
