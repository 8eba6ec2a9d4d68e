# A paused program's run looked current

**Found by** an independent check of the dashboard in a real browser (a model).

**How it showed.** It was a green "running", with figures 58 s old that were called "now".

**Cause.** Only its job's status knew of the silence.

**Fix.** A run's status has `silent_s`, which the page and `status` show.

**Test.** `tests/cli/test_true_status.py`, and `test_a_run_whose_program_is_silent_is_marked`.
