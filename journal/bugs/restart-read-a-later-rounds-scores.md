# A restarted round read a later round's scores

**Found by** an independent check of a recorded history (a model).

**How it showed.** Each day trained, scored into one folder and read its metric back. After a restart, day 0 got day 1's metric, with exit code 0.

**Cause.** Day 0's files were gone, so its write was taken for day 1's, which was equal but for its model. That is allowed for a program that skips finished rounds.

**Fix.** If an earlier write was made with the very model that this attempt has come to, only that one can be the call. It is made again if its files are gone, which costs the time of scoring.

**Test.** `test_a_restarted_round_does_not_read_a_later_rounds_scores` in `tests/data/engine/test_replaced_writers.py`.
