# A checkpoint was committed to drained nodes

**Found by** an independent check of the core under faults (a model).

**How it showed.** Two nodes were drained while a first checkpoint was on its way to them, and were switched off. The model was
lost.

**Cause.** A drain knew only recorded checkpoints, and a commit counted draining holders.

**Fix.** A draining node counts for a commit only if the other nodes are too few. The saver then stores the checkpoint again on
those that stay.

**Test.** `tests/control/test_copies.py`: `test_a_drained_node_counts_for_a_commit_only_if_the_others_are_too_few`.
