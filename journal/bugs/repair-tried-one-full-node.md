# A repair tried only a full node

**Found by** an independent check of the controller, nodes and stores (a model).

**How it showed.** A model stayed on one machine for as long as the only sound node ran a gang.

**Cause.** Idle nodes were preferred, and failures were forgotten.

**Fix.** A node whose last copy failed goes last for a minute.

**Test.** `tests/control/test_copies.py`: `test_a_repair_passes_over_an_idle_node_that_is_full`.
