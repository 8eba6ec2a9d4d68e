# A rank waited for ever for its own gang's slots

**Found by** an independent check of a recorded history (a model).

**How it showed.** Rank 0 scored each epoch in an actor. After a node was removed, the gang took every slot, and hung with no message.

**Cause.** A wait in `dl.get` counted as progress while any of the job's pools lacked slots.

**Fix.** The program follows the awaited call to those that it needs or waits for. If one of them fits on no node that is alive or may return, beside the gang and the job's actors, the stall names it and counts towards `step_timeout`. A group counts only by its actors. Counting its leases failed a rightful wait after the group had ended by itself. A gang that a task trains is only reported, since that task does not know the calls. So are two jobs' gangs that wait for each other's slots. Only the controller could see that, and it is not told of waits.

**Test.** `tests/runtime/test_waits_for_slots.py`. Its last two tests, of an empty group and of two jobs, are expected to fail.
