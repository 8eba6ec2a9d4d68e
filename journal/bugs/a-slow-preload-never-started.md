# An actor whose preloaded library waited 35 s never started

**Found by** an independent check (a model).

**How it showed.** The library waited for a child at import, as one that compiles does. On 0.6.0 the actor starts.

**Cause.** [The new limit on a start](one-node-could-not-start-workers.md) took 30 s of sleep for a hang.

**Fix.** The process that forks workers tells its node when it imports a job's libraries, and that time has no limit. Watching its children would still have failed a wait for a lock or a download. The cost is that a mount which hangs during just that import is waited for, as in 0.6.0.

**Test.** `test_a_preloaded_library_may_wait_for_longer_than_a_start_may_stand_still`.
