# Work that fitted was refused

**Found by** two independent checks (models).

| How it showed | Cause | Fix |
|---|---|---|
| A drained gang with `queue_timeout` failed at once when its node was removed | A yield set the timeout to `None` for "no limit", which the queue read as "do not wait for nodes" | The timeout stays in the request. After a yield it counts only while nodes are lacking, and is at least 300 s |
| A gang with `memory` could "never fit" the smaller nodes that were left | Memory became slots once, when the run opened | A waiting gang that does not fit works its slots out again from the serving nodes |
| A task that had run out of memory needed "2 slots" on nodes of one large slot | Its need was kept as one node's slots | It is kept as the least memory that takes those slots there |

**Tests.** `tests/control/test_fitting.py`, and `test_a_task_that_ran_out_of_memory_needs_no_more_slots_on_a_larger_node` in `tests/node/test_memory_watch.py`.
