# The backup's bytes were never checked

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A bit changed in a copy while its cluster lived, and only the rebuilt cluster found out.

**Cause.** Listings show only sizes.

**Fix.** Each leader reads back the copies that it could make again, once and then daily. That costs a read of the backup at each
change of leader, and a finished run may wait for one such read.

**Test.** `tests/backup/test_evidence.py`: `test_a_copy_whose_bytes_have_changed_is_made_again`.
