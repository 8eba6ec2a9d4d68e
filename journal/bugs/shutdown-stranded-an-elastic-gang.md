# A node's shutdown stranded a gang that could have shrunk

**Found by** an independent check of recorded histories (a model).

**How it showed.** A gang with `min_workers` ran beside an actor. After `kill -9` of a node it went on with fewer members.
After SIGTERM it waited for good for more slots than were free.

**Cause.** A gang leaves a draining node by yielding, and one that has yielded waits until it can be as large as the
serving nodes allow, whoever holds their slots. That is right if it had room to go to. A node that is stopping makes
it yield without.

**Fix.** Such a gang is admitted as after a loss, and takes what is free. The leader does not record this, so that no
stored format changes. If another leads before the gang has asked again, it waits as before.
So does one of two gangs on that node if the free slots suffice for either, since both count them. Taking every such
yield for a loss was not built: it would shrink a gang that could have kept its size, and so its bits.

**Test.** `tests/control/test_draining.py::test_a_gang_that_a_stopping_node_leaves_without_room_takes_what_is_free`. Its case with a new leader is expected to fail, and so is `test_two_gangs_that_a_stopping_node_leaves_room_for_one_share_what_is_free`.
