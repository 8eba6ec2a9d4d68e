# A rolled-back lone controller served an older step, and a sound one stopped all saving

**Found by** a review of the known issues, and a fault script (models).

**Cause.** One switch guarded both resumes and saves. To keep saves going, a lone controller waited only briefly for dead nodes and for its backup. It still stopped them when two live nodes went with it.

**Fix.** It waits for both, but only with the answers that could go back. See [the design](../doubt-holds-back-resumes.md).

**Test.** `tests/control/test_doubted_records.py`, and the tests of old records in `tests/backup/test_standby.py`.
