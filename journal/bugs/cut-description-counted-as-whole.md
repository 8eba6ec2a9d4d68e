# A copy with a cut description counted as whole

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A sync succeeded, and the next cluster refused the backup.

**Cause.** `run-BYTES` states the packs' size, and nothing states its own.

**Fix.** The agent reads a description whenever its listed size is new, and checks its digest. That costs one small read for each copy when
an agent starts, and needs no new format.

**Test.** `tests/formats/test_backup_layout.py`: `test_a_copy_whose_description_is_cut_short_is_not_whole`.
