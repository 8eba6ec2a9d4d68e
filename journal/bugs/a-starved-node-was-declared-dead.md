# A node that its host starved was declared dead

**Found by** an audit (a model), as a cause of tests that fail now and then on a loaded machine. It was not reproduced on purpose.

**Cause.** A node's pulse vouches for a loop that gets processor time. Nothing vouched for a node that got none for 2 s, or whose loop waited in the kernel for a page.

**Fix.** Before the leader gives up a silent node on its own host, it looks at its threads. While one waits for a core, or the loop is in an uninterruptible wait, the node gets up to 8 s more. A longer limit for all was rejected, since each paused or cut-off machine would then stall its gang that much longer.

**Left.** The leader cannot see a node on another host, so a stall of 2 s still ends that. After 4 s a node's warden ends its members and programs in any case.

**Tests.** The last two of `tests/node/test_pulse.py`.
