# An empty file in the backup skipped a night

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** A writer of the backup, with no key, added one empty file, and a night that never ran exited with 0.

**Cause.** A finished key was only a name.

**Fix.** Its file is sealed, and any other under that name makes `submit` refuse the key. The empty files of 0.8.0 count until the backup's owner has sealed them and left a mark. A writer who also removes that mark can still skip a night, as one can by putting back an older backup.

**Test.** `test_an_empty_file_finishes_no_key` in `tests/backup/test_rebuilt.py`.
