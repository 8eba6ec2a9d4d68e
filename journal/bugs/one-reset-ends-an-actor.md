# One reset ends a healthy actor

**Found by** an independent check of recorded histories (a model).

**How it showed.** The link from a program to an actor's node reset its connections for 0.3 s, and the actor died. With `max_restarts` and `max_retries` it began again from its constructor, so a count came out too low.

**Cause.** A worker serves one connection and ends with it. The program also ends a node's workers when its connection to that node closes.

**Fix.** None has been tried. Workers would have to take a second connection, and both ends would have to repeat lost messages exactly once.

**Test.** `tests/runtime/test_resets.py::test_an_actor_outlasts_a_reset_of_the_link_to_its_node`, which is expected to fail.
