# A higher job waited for a lower one, or for replicas

**Found by** an independent check (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A gang that needed both a lower gang's slots and those of replicas got neither | Each was taken only if it alone was enough | Pre-emption counts all replicas' slots as free |
| A gang that shared slots never got back those that a lower gang took | It has no ticket, so pre-emption did not see it | Each time that it asks whether it could spread, lower gangs in its way are asked to yield, and are held back for 5 s |
| An actor waited for ever behind a replica | Replicas gave way only to gangs | They give way to actors too |

A gang that has spread several times waits longer before the next try, and the slots that it has claimed serve only batch work meanwhile.

**Tests.** `tests/control/test_fitting.py`.
