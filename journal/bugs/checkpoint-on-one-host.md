# A checkpoint was saved on one host of two

**Found by** an independent check of the controller, nodes and stores (a model).

**How it showed.** With one host down, `train` returned with both copies on the other, whose loss then lost the model.

**Cause.** Nodes were counted over all records, but hosts only over live nodes.

**Fix.** Hosts count over all nodes that are not removed. A host's name is its boot id, so a node that returns under a new one
renames its neighbours that are still away. While one host of two is down, no gang starts and nothing is saved until it returns or
its nodes are removed. At first this also refused every `submit`, which a second check found. Programs now need only the live
hosts. The simulator had expected progress without a second host, which this rule forbids. Such a seed now runs twice: once without another node
and with no operator, and once with an operator who removes the second host. The checker demands two hosts until that removal is on disk.

**Test.** `tests/control/test_copies.py`: the tests of hosts. `tests/simulation/test_lost_host.py` shows that the checker catches the old count.
