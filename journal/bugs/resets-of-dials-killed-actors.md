# Resets during handshakes killed actors

**Found by** an independent check (a model).

**How it showed.** Four resets in one long call raised `ActorDiedError`. Looking further, so did resets of the program's dials to the node, and a reset before an actor's first message. A reset as an actor first used a ref raised in its code.

**Cause.** A dial that was reset looked like one that was refused.

**Fix.** `ResetError` says that the peer took the connection, and such dials are repeated. Each dial of an actor sends its `Setup` again. A proxy that takes and drops connections for a dead node is now believed for 5 s.

**Test.** The tests `test_an_actor_outlasts_*` in `tests/runtime/test_resets.py`.
