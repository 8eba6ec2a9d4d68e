# New seeds ruined LightGBM's DART and extra trees

**Found by** an independent check of the trainers (a model).

**How it showed.** DART with `feature_fraction=0.9` had an error of 7.52 for the library's own 1.44, with no fault. With `extra_trees` it was 2.06 for 0.80.

**Cause.** Each round got new sampling seeds through `reset_parameter`, which also resets every other generator. So each round made the same drops, or drew the same thresholds.

**Fix.** Only a run that continues from its saved model is reseeded. The others compute their rounds again at a restart, so they need no seeds, and one worker now gives the library's own trees. A run of an earlier release goes on as it began, since its saved rounds must come out the same, but one of the two ruined kinds is refused.
The check's script for `extra_trees` still fails, because two workers come out better than its floor allows. A second check found the same in its control.

**Test.** `tests/boosting/test_random_draws.py`.
