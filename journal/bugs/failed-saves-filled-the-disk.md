# Failed saves filled a sound node's disk

**Found by** an independent check of the controller, nodes and stores (a model).

**How it showed.** While one node was full, each try left a checkpoint on the other, until nothing could be saved again.

**Cause.** Only a later commit pruned them, and it needed their room.

**Fix.** Each try names the first of the saver's failed ones, and the holder deletes those first. A commit whose outcome is
unknown is never among them. The controller names what an ended generation left.

**Test.** `tests/node/test_checkpoint_store.py`: `test_a_new_try_replaces_those_that_were_not_committed`.
