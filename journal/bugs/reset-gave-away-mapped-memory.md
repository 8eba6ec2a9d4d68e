# A reset gave away memory that a process still used

**Found by** three independent checks (models).

**How it showed.** After one reset of a process's connections to its own node, an array from `dl.get` changed. A gang trained on another job's rows, 1,481 of 4,000, and saved that model. The fix's tests showed three more forms: a writer overwrote another job's object, a forked child's array changed when its parent died, and a node that started again at the same address took an earlier client for one of its own.

**Cause.** The store ended a client's pins when its first connection closed, and numbered clients from 1 at each start.

**Fix.** [Pins last until no process maps the arena](../who-holds-store-memory.md). A forked child that outlives its parent now keeps all that the parent had pinned.

**Test.** `tests/node/store/test_store_resets.py`.
