# A model was left with one copy, or in one zone

**Found by** an independent check (a model), in five ways:

| How it showed | Cause |
|---|---|
| A zone got no copy after its drain was cancelled | What could not be repaired was parked until a node registered |
| A model kept one copy beside three idle nodes | A copy that timed out was sent to the same hung disk again |
| A copy of 180 s took 594 s, and three times its room | The limit was a fixed 60 s, and each new order began beside the last |
| A hung holder cost 10 s for each part | It answered `ListParts` from memory, and so stayed the first source |
| A root was not copied while one volume was away | Its sources were those of the whole checkpoint, which had none |

**Fix.** The leader compares every artifact's copies with what is wanted, 50 at each tick, in rounds at least 1 s apart. Events only hasten that, and the parked set is gone. Heartbeats say how far each copy is. One that has not moved for 60 s counts against its node. A node joins equal orders, and moves a source that fails to the end. A copy on [a silent disk](../one-health-record.md) is replaced, and no sick disk is sent one.

A copy whose last fsync takes over 60 s is given up too, so such a model may get a copy more than it needs. Surplus copies go with their checkpoint.

**Tests.** `tests/control/test_repair.py` and `tests/node/test_repair.py`.
