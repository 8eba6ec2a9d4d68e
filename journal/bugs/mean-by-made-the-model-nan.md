# `mean_by` made the whole model NaN

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** One rank had no labelled row, and the loss was `0.5 * (total / count)`. The run succeeded with NaN weights.

**Cause.** Only the last operation's gradient was cleaned, and a division further in made NaN again.

**Fix.** Below a mean without weight, each operation that is given only zeros passes on no NaN. Cutting the graph instead would skip the collective calls of DDP and of tables.

**Test.** `test_it_gives_one_processs_gradient_though_a_rank_has_no_weight` in `tests/training/test_stated_means.py`.
