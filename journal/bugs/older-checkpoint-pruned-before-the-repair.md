# A returning node lost its older checkpoint before the newest was repaired

**Found by** the simulator's seed 893 with a lost host, once the longer limit on silence had changed its course.

**How it showed.** Step 5 was saved on one host while the other was removed. That one returned, and its step 4 was pruned before it held step 5. A directed test showed the same with no holder of the newest alive.

**Cause.** Pruning asked only whether the newest had once been acknowledged.

**Fix.** It also waits until the newest has its copies now. A failed copy still prunes, since the older one may be taking its room. Meanwhile older checkpoints stay on the disks.

**Test.** `test_an_older_checkpoint_stays_while_the_newest_lacks_its_copies` in `tests/control/test_repair.py`.
