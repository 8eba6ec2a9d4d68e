# Rows were stored twice, whether or not they fitted

**Found by** adding up `full`'s bytes before its run. Neither case had run on tight disks.

**Cause.** Any lost node started the second copies, and each node copied until its own disk was at its reserve. At `full` that is 3.6 TB for about 1 TB of room,
in the middle of the first epoch. A part of the copies is of little use, since one lost block calls for all of a machine's map outputs.
Likewise, a run of several epochs kept its blocks beside the materialized rows that they were made from.

**Fix.** The driver asks the nodes for their spare room. Second copies begin only if all rows fit once more. Blocks of materialized rows that do not fit are made anew in each epoch.
Both go by the plain size, which leaves a recovery some room. We did not free the materialized rows instead: the program may read them again, and their functions need not repeat.
With room, both forms stay, since converting costs CPU in every epoch.

**Test.** `tests/data/engine/test_tight_disks.py`.
