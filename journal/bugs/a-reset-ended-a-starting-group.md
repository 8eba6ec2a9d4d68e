# A reset ended a group whose actors were starting

**Found by** an independent check (a model).

**How it showed.** A reset of the program's link to a node gave `ActorDiedError`.

**Cause.** `StartWorker` was not repeated, and a worker that had no connection yet counted as lost.

**Fix.** The request is repeated, which the node always allowed, and such a worker is kept.

**Test.** `test_a_groups_actor_outlasts_a_reset_while_it_starts`.
