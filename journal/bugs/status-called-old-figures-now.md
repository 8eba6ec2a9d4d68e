# The status called old figures "now"

**Found by** an independent check of the status and exports (a model).

**How it showed.** A paused program's steps and ranks were headed "now".

**Cause.** The headings did not look at `silent_s`.

**Fix.** They say "when last heard". The state stays "running", as in the JSON.

**Test.** `test_a_silent_runs_figures_are_not_called_current`.
