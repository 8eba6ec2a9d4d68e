# A temporary file lost what saved steps wrote

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** A loop spooled its results to a `TemporaryFile`, and read 512 of 1,280 rows after a restart.

**Cause.** A file without a name was neither watched nor saved.

**Fix.** One that set-up opened is saved like a `BytesIO`. One that the loop opened, or that an encoder writes to, holds back checkpoints while it is open, since a copy would part it from its writers.

**Test.** `test_a_temporary_file_is_saved` in `tests/training/test_whole_files.py`.
