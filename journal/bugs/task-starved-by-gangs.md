# A task of 3 s never ended beside a stream of gangs

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** The task began about 40 times in two minutes. A later check found that a job with one actor never got
a turn at all.

**Cause.** A gang gave running tasks a fixed second. And only a job with no slots counted as starved, although an
actor's slot runs no task.

**Fix.** After a task has been cut short, a new gang of equal priority waits in the queue, holding nothing, for a time
that doubles until a task ends. A gang may so wait about twice as long as that task takes. Restarting gangs do not wait.
A job is starved if it runs no batch work.

**Test.** `tests/control/test_liveness.py`: `test_a_long_task_ends_beside_a_stream_of_gangs` and
`test_a_job_with_an_actor_gets_a_turn_for_its_task_between_gangs`.
