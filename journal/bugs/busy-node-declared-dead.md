# A busy node was declared dead

**Found by** a run on 300 machines.

**How it showed.** Six live nodes "fell silent" during a shuffle, and their outputs were made again although they returned within seconds.

**Cause.** The event loop that sends heartbeats began every waiting read in one turn, and each could take a tenth of a second. A heartbeat needs several turns.

**Fix.** Reads take short turns, a thread vouches for a loop that is late, and a dead node's outputs are waited for briefly. See [the design](../load-is-not-failure.md).

**Test.** `tests/node/test_pulse.py` and `tests/data/engine/test_absences.py`.
