# A node's trouble was known to one job, and could change a run's processor

**Found by** a review of the fixes for sick nodes (a model).

**How it showed.** Other jobs, tasks and actors went on choosing a node on which members kept dying, and `status` did not say why a node stood idle. A gang that left such a node could move to another kind of processor.

**Cause.** The controller and each program kept separate records, and a gang avoided those nodes before it looked at their kind.

**Fix.** Programs report such nodes to the controller. Its one record guides programs, gangs, tasks and actors for 300 s, and `status` shows it. It is only a preference, and a run's kind of processor comes first. Which nodes a program can reach stays that program's own knowledge.

**Test.** `tests/control/test_trouble.py`.
