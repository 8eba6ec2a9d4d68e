# One node that could not start workers failed or hung jobs

**Found by** an independent check (a model). With a broken library on the node with the most free slots, a task, an actor and a run all failed beside six sound slots. With that node's libraries on a hung mount, a task waited for ever.

**Cause.** The leader never heard of a failed start, and a node that runs nothing stays the roomiest. A fork had no limit. An actor that had never started counted as dead.

**Fix.** The node reports a failed start in [its health](../one-health-record.md), with the end of that lease, so the next grant goes elsewhere. It lapses after 300 s or a good start. A fork fails once its parent has not been scheduled for 30 s. A fixed limit would have failed slow imports on a loaded host. An actor gets four tries to start, which spend no restart. A job's own libraries are not held against the node.

**Test.** `tests/faults/scenarios/test_failed_starts.py`.
