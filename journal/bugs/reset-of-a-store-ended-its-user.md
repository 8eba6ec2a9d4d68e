# A reset of a store's connection killed an actor or failed a query

**Found by** two independent checks (models).

**How it showed.** An actor's next large result raised `ActorDiedError`. A query raised the internal `ClientGoneError`.

**Cause.** Programs, workers, executors and members each had their own rule for a lost store, and only programs connected again.

**Fix.** `Store` repeats a request after a reset, up to 200 times in a row, and keeps its pins. A refusal or silence raises `OwnNodeError`, of which `ClientGoneError` is now a kind. Repeating a gather inside `result` was tried and dropped: it blocked a step, and the loader begins another anyway.

**Test.** `test_requests_that_a_reset_interrupts_take_effect_once`.
