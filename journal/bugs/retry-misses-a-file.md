# A retry missed a file that a function had read

**Found by** an independent check of nightly work and retries (a model).

**How it showed.** A retry kept a model though the CSV file that `fn` read with Polars had been corrected, or though its
settings were edited while it ran. It kept the scores of a model that it had just replaced.

**Cause.** Only members were watched, only through Python's `open`, and a file that changed during a run was taken for
its output. A write's files were guessed from its strings.

**Fix.** Members and executors report what they open, also through the readers of Polars and PyArrow, and the program
digests it then. A write with functions is made again once a run above it was. A retry repeats finished work that read a
URL. Counting all files below a named folder was rejected, since logs lie there too. [Other native readers](retry-misses-a-native-read.md) came later. A
worker's own temporary files are left out, since the first version took their removal for an edit.

**Test.** The tests of files and scores in `tests/training/test_retry_edits.py`.
