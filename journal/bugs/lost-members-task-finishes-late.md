# A lost member's task finished after its successor's

**Found by** an independent check of a recorded history (a model).

**How it showed.** Rank 0 waited after each epoch for a task that published a table. It was killed while the first was slow, and that task committed after the next generation's last: 100 for 300, with exit code 0.

**Cause.** A dead worker's refs were dropped, but its tasks went on.

**Fix.** A task that a dead worker was waiting for is killed, with the tasks that make its inputs, unless another process holds its result. Other tasks go on: their caller may have saved a checkpoint since, and will not call them again.
The first version waited for the worker's connection to close, which a lost machine's does only after 30 s, and left actors alone. The program now closes it once it gives the worker up, and ends an actor that only the dead worker could call.
A shared actor runs all the calls that it was given. Cancelling the awaited one was undone, since its caller's later calls then ran without it.

**Test.** `tests/faults/scenarios/test_orphans.py`.
