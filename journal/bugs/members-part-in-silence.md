# One etcd member could part from the others in silence

**Found by** a reading of the fix that gave the records a digest (a model), and then reproduced by editing a member's database.

**How it showed.** With one bit changed in the revision of the head, a member applied a leader's write that the others refused, and the other way round.

**Cause.** Each member evaluates a transaction's condition by itself, and that was the revision, which no digest covers. A member that has skipped a write still matches its own digest.

**Fix.** The condition is now the head's value, which has a digest. A member also reads the others' heads and then its own, when it starts, before it leads and every five minutes. If its own is older, it is replaced.
The revisions that nodes are told are counted in the head too. With etcd's own count, a bit that a test changed made one member run ahead, and the next leader's sound records were condemned.

**Test.** The tests that edit a database in `tests/control/test_records_return.py`.
