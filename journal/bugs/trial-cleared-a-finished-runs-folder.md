# The trial of a finished run cleared its folder

**Found by** an independent check (a model) of the rules for programs that start again.

**How it showed.** Set-up ran again to test a new label, and deleted the scores that a later `dl.once` had written.

**Cause.** Rule 5 repeats a finished run's first steps, and so its set-up.

**Fix.** Files that came beside the run's own after its end are copied aside, up to 256 MiB, and put back. Past that, their loss is an error. **This is partial.** If the run saved nothing in the folder that it clears, the loss is still silent. Refusing such a trial before it runs was not tried.

**Test.** `test_a_trial_that_clears_a_finished_runs_folder_keeps_later_files` in `tests/training/test_restarted_nights.py`.
