# A rolled-back controller ran finished work again

**Found by** an independent check (a model). A lone controller's disk went back to a snapshot while every node stayed up. A finished key ran again, and doubled its rows. A program that started again got a second value from `dl.once`.

**Cause.** Nodes witnessed only commits. Records that lacked anything else of a job that had left no lease looked current.

**Fix.** The records count *deeds*: recorded calls, and ends of submitted jobs. Heartbeats' answers carry the count, and nodes keep it. A node that has heard a higher one puts the records in doubt. Then no key is taken, and no earlier program starts again, until `confirm-records`. A verdict was rejected, since an operator may know that the work is safe to repeat.

It costs one small record in each such write. A deed of the last half second before the controller stopped may have no witness.

**Tests.** The last two of `tests/control/test_doubted_records.py`.
