# A passing failure spoilt materialized rows for good

**Found** by an independent check (a model) of clients' records under faults.

**Seen.** A repair met full disks and rightly failed. Every later query of those rows raised the same error at once, though there was room again.

**Cause.** A stage kept its first failure, and a materialized stage outlives the query that met it.

**Fix.** A failure is forgotten once it has ended the demands that it reached.

**Test.** `tests/data/engine/test_blame.py`.
