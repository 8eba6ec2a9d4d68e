# A broken link reported intact values as lost

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** Under a second of resets between two live nodes gave `DataLostError`, for results and for values from
`put`.

**Cause.** Five failed reads, or ten rebuilds behind the same link, took milliseconds and counted as a loss.

**Fix.** After a failed read the driver reads the value and passes it on. It is lost only if its holder says that it
lacks it, or has been declared dead. While the link is down, those bytes go through the program.

**Test.** `tests/runtime/test_keeping_values.py`:
`test_a_task_reads_through_the_program_while_its_node_cannot_reach_the_holder`.
