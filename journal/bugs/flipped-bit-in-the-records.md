# One flipped bit in the records served an older model

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** With one bit changed in one of three etcd databases, a name gave the run before, and the newer run's copies
were deleted. SQLite did the same.

**Cause.** Neither store checks its database, and the records had no checksum.

**Fix.** Each write stores a digest of all records, and each load checks it. An etcd member also checks itself before it serves,
and every five minutes. A damaged one keeps voting, since its log has checksums, and is replaced once both others vote. Stopping
it at once could have left no quorum to replace it. A damaged lone controller ends. Each check reads all records.

**Test.** `tests/control/test_records_damage.py`, and `test_one_changed_bit_in_a_lone_controllers_records_is_refused` in
`test_records.py`.
