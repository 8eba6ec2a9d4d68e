# A resolved path of `gang.folder` ended a restarted run

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** `ModelCheckpoint(dirpath=gang.folder)` passed a clean run, and ended at its first restart.

**Cause.** Lightning takes the `realpath`, which is one process's. It was saved, came back, and was refused.

**Fix.** The trainer gives the callback the lasting path again. Any such path that set-up makes stays the new process's own.

**Test.** `test_a_resolved_path_of_set_up_stays_the_processs_own` in `tests/training/test_whole_files.py`. `test_lightning_keeps_its_files_there` is beside it.
