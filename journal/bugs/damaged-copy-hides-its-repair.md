# A damaged copy could hide its repair

**Found by** an independent check of the operator's tools (a model), from the code.

**How it showed.** A rebuilt cluster chose between two copies of one checkpoint by their names, and gave up if that one was damaged.

**Cause.** Only a check of a live cluster marked a copy as damaged.

**Fix.** A restore that finds damage goes on to another whole copy of the same checkpoint. Both stay while no node holds the run: at first a new cluster deleted one of them unread.

**Test.** `test_a_damaged_copy_gives_way_to_its_repair` in `tests/backup/test_standby.py`.
