# One reset of a link ended an actor

**How it showed.** Calls raised `ActorDiedError`. With `max_restarts` and `max_retries` the actor began again from its constructor, without an error.

**Cause.** The end of any of three connections counted as the worker's end: the program's to the node, the program's to the actor, and the actor's own for refs and tasks.

**Fix.** The program dials a node again before it counts it as lost. Both connections of a user's actor number their messages, and send again what the other end lacks. Task workers, executors and members still end, since their work is made again without loss.

**Test.** `test_an_actor_runs_each_call_once_while_all_its_links_are_reset_again_and_again` in `tests/runtime/test_resets.py`.
