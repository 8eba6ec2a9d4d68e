# Watching LightGBM's DART left trees negated

**Found by** an independent check of the trainers (a model).

**How it showed.** With DART and an objective of the user's, one worker returned an error of 6.85 for 2.82, and two ended with different trees.

**Cause.** The check of repeated steps read the training predictions. With such an objective, that read starts the next round, which negates the dropped trees until it ends.

**Fix.** For that pair the check compares the trees instead. A metric of the user's on the training rows, or their `auc` on several ranks, needs the same read, and is refused with the advice to pass a second `Dataset`. An unfinished run of 0.4.0 with the pair may be stopped by the check, and should be trained anew.

**Test.** `tests/boosting/test_random_draws.py`.
