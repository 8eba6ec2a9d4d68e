# A task or actor that woke wrote over a newer file

**Found by** a reading of the wardens' limits (a model).

**How it showed.** A machine was paused while a task was about to save a file. The task ran again elsewhere, and the job ended. The first was still there, free to write from the machine's waking until its node had rejoined.

**Cause.** [Wardens](../wardens.md) guarded only members and submitted programs, so that a suspended host would keep its actors.

**Fix.** In a cluster of several hosts they guard every worker, since a host that stands still there is declared dead anyway. The exception is the host of a sole controller, which now loses its tasks and actors if it stands still for 4 s.
A node's first worker after 10 idle seconds waits for the warden to start. A task's next run, and an actor's successor, wait for the lease's end, which costs about 3 s after a silence. Executors do not, so that a query is not held up. [Child processes](woken-child-writes-late.md) end too.

**Test.** `test_a_task_or_actor_of_a_paused_machine_is_ended_before_that_wakes` in `tests/faults/scenarios/test_woken_writers.py`. The short pause has a test beside it.
