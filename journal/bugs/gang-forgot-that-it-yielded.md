# A gang forgot that it had yielded

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** A gang waited for a higher job, and its program's node was drained. It restarted at once on half of
its workers, and gave another model.

**Cause.** Only the program knew that the gang had yielded. Its next attempt looked like a restart after a fault, which
takes whatever is free.

**Fix.** The run's record has a new optional field, `ended_by`. A yield, a drain that moves the program, and a retry
each set it, and only a loss makes do with fewer slots.

**Test.** `tests/control/test_draining.py`: `test_a_gang_that_gave_way_still_waits_for_its_full_size_after`.
