# Rounded figures looked exact

**Found by** an independent check of the dashboard in a real browser (a model).

**How it showed.** 123,655 showed as "123700", 0.99996 as "1", and a deleted checkpoint as "nothing saved".

**Cause.** The page rounded without a sign, and did not look at `is_deleted`.

**Fix.** Whole numbers are shown whole, rounded ones are marked, and a deleted checkpoint is called so.

**Test.** `test_rounded_figures_and_deleted_checkpoints_say_so`.
