# A retry missed a file that native code had read

**Found by** reading what the watch on files covers (a model).

**How it showed.** A function read a file under a computed name through SQLite, DuckDB, XGBoost or a child process. The file was mended and the key retried, and the old model was kept.

**Cause.** Python raises no event when native code opens a file, and only the functions of Polars and PyArrow were wrapped.

**Fix.** More readers are wrapped. A child process, SQLite, over 256 files, or a native library outside a list of known ones marks the work as unseen, and a retry repeats it, even if nothing has changed. The first version did so always, and a second check (a model) had an incremental run trained on top of its own result. So a run that wrote any file, which a new one might start from, or loaded its own name, is kept. A seccomp filter would see every read, but a process may have only one listener, and the guard of a new copy needs it.

**Test.** `tests/training/test_unseen_reads.py`.
