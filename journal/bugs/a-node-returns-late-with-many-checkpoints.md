# A node with many checkpoints returns late (open)

**Found by** an independent check of the controller (a model), as a lead.

**How it shows.** A node reads all of its checkpoints before it registers, and counts as dead meanwhile. By the code, a job that needs that node fails if this takes over 300 s. Nothing is deleted.

**Cause.** A node registers with the list of its intact copies, and the leader takes any other for lost.

**Not fixed,** for lack of time. The leader would need a third state for a copy: there, but not yet checked.

**Test.** An expected failure, `tests/node/test_open_slow_start.py`.
