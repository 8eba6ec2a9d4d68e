# A cancelled run's loss changed after a restart

**Found by** an independent check of the dashboard in a real browser (a model).

**How it showed.** Step 350's loss became that of step 360.

**Cause.** The stored summary took its step from the last report, and its values from the history, which was further on.

**Fix.** An ended run is stored with the values that were shown. It costs nothing.

**Test.** `test_an_ended_runs_figures_are_stored_with_their_own_step`.
