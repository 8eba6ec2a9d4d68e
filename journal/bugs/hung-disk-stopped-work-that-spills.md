# A hung disk stopped tasks, gangs and drains for ever

**Found by** an independent check of a recorded history (a model).

**How it showed.** `status` named the disk, and other nodes were idle. But a task that spilled its result there never ended, a gang stood at its next checkpoint, and another node's drain copied rows and values to it. After SIGTERM, those values were lost.

**Cause.** The [record of health](../one-health-record.md) only put the node last. Nothing took away what already waited there.

**Fix.** A node reports when one write of its store has waited 20 s for a disk that had not answered for 10 s. The leader then declares it dead, and keeps it out until the disk takes a write. So each kind of work moves by its usual path. It does not do so unless most other disks answer. A drain's notice also names the hung disks, and copies go to others.

Ending work on every hung disk would cost actors that never use it. At first the node rejoined after 4 s, because a finished read cleared its ailment, and the gang was placed there again.

An independent check (a model) then lost idle actors to a stall of 45 s, which used to be waited out. So a node with actors gets 300 s more.

**Cost.** After that its actors are lost. A value that only it holds is out of reach meanwhile.

**Tests.** `tests/faults/scenarios/test_hung_disks.py`, the last three of `tests/control/test_trouble.py`, and `test_ailments.py` in `tests/faults` and `tests/simulation`.
