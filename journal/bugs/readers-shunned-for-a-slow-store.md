# One slow store had most of a stage made again

**Found by** a run on 300 machines.

**How it showed.** With no node dead, 12,642 scans were done again in two bursts. On one host, two stalls of one store in eight had 115 of 128 maps made again.

**Cause.** A wait of 3 s in a store's queue counted as a failed read, and two of those wrote off the store's outputs. Once a store was shunned, each further failure to read it was blamed on the reader, whose outputs were written off too.

**Fix.** A store says that a read is queued. A reader is blamed only for a store that the driver can read, and keeps its outputs. See [the design](../load-is-not-failure.md).

**Test.** `tests/data/engine/test_absences.py` and `tests/runtime/test_node_health.py`.
