# A run on an included table began again at step 0

**Found by** an independent check of the operator's tools (a model).

**How it showed.** The program read a table that was sent with `--include`. After a drain or a retry, its run began anew.

**Cause.** A pinned file counts by its path and time, and each attempt unpacks the program in another folder.

**Fix.** Such a file is pinned by its name below the program's folder, with a digest of its bytes for its time. That costs one more read of at most 64 MB.

**Test.** The tests of included tables in `tests/training/test_rerun_inputs.py`.
