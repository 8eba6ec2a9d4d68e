# A slow node on one host was not always replaced

**Found by** a check of replacing slow nodes (a model).

**How it showed.** A node shared one core with a busy loop, and a gang with short steps stayed on it.

**Cause.** A member that waits for a core inside a collective call counts that time as a wait for its peers. A relay would see it, but a gang on one host has none.

**Fix.** Members report the kernel's count of their waits for a core. A team is suspected if it waits for half a step more than the usual team does.
Adding that count to a member's own time would have made sound nodes of a busy host look slow, and hidden a paused one among them.
So on a host where every node lacks cores most of the time, none is singled out.

**Test.** `tests/training/test_suspects.py`. The earlier test on a live cluster needed idle cores, which a test may not count on.
On a loaded host it still failed, since all four nodes lacked a core for half of each step. With 16 busy loops on the node's core, the gang moved, and without the fix it stayed.
