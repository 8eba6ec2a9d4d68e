# A short pause destroyed an intact result

**Found by** an independent check of recorded histories (a model).

**How it showed.** A task's result was made from a `put` value that had since been freed. Its node stood still for 3.5 s, and came back with its store. Reading the result raised `DataLostError`.

**Cause.** A node's death gave up every result that had a task, and deleted it when the node returned. But running a task again can fail, or give other bytes.

**Fix.** The old place is kept until the result is made again or freed. If the node returns with the same store first, the result is there again.

**Still open.** A result that is asked for while its node is away, and cannot be made again, fails for good. So does one whose holder only the program cannot reach. Waiting for the node would delay every real loss's error by 300 s, and was not tried.

**Test.** In `tests/runtime/test_keeping_values.py`: `test_a_result_that_cannot_be_made_again_survives_a_pause_of_its_node`, and `test_a_result_that_is_asked_for_during_its_nodes_pause_is_there_afterwards`, which is expected to fail.
