# A relay took a call before the last one had ended

**Found** by reading two changes of this release together. It was never released, and no run showed it.

**How it would have shown.** The gang stood still, or stopped because two hubs seemed to have given different answers.

**Cause.** A relay [delivers expected answers in C](../relay-turns.md), and shows them to its rules once it has dealt with everything that woke it. That relied on the bell ringing once for each call.
A later change let it ring twice. If the second ring waited behind the answers, and the members made their next offer meanwhile, the relay began that call first.
A second ring also left the relay bound to one core until the next call.

**Fix.** The rules catch up before every call, and the relay frees itself after every ring.

**Tests.** The last two of `tests/training/collectives/test_relay_turns.py`.
