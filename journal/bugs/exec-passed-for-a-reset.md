# A member that ended its own connections passed for a reset

**Found by** a reading of [the fix for resets](resets-spent-a-gangs-restarts.md) (a model).

**How it showed.** A training function that called `os.execvp` or `os.closerange` was started again and again, even with `max_restarts=0`. The run would have failed only after 300 s, with "its connection was lost".

**Cause.** A connection that closed while its process lived on was taken for a reset.

**Fix.** The node already reads each process's state four times a second. That says whether a worker is still a fork, so the node now ends one that has called `exec`, and names the cause. A member that finds its descriptor closed exits as after a crash.
Both go by facts that no reset can cause. Telling an orderly close from a reset on the wire was rejected: a proxy closes in order too, and so does a member that leaves after a true reset.

**Left.** A function that calls `shutdown` on Drumline's sockets looks like a reset in every way, and so does one that has reused the closed descriptors. Those count after 300 s.

**Test.** `test_a_member_that_ends_its_own_connections_has_crashed`.
