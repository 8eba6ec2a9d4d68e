# Rounded figures looked exact, and a deleted checkpoint like none

**Found by** an independent check of the status and exports (a model).

**How it showed.** `status`, `runs` and the progress line showed 0.99996 as `1`, and `metrics` did the like at six digits. `status` showed a deleted checkpoint as `-`.

**Cause.** Only the dashboard had been mended.

**Fix.** One function writes a reported number: a whole one in full, and a rounded one after a `~`, which every encoding has. The column of checkpoints says "deleted".

**Cost.** A script that reads numbers from the text must use `--json`.

**Test.** `test_a_rounded_figure_does_not_look_exact` and `test_a_deleted_checkpoint_does_not_look_like_none` in `tests/cli/test_true_status.py`.
