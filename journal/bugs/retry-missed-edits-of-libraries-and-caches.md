# A retry missed an edit of an installed library or of `~/.cache`

**Found by** an independent check (a model).

**How it showed.** Finished work was kept.

**Cause.** A build was known only by its installer's record, and the cache was not watched.

**Fix.** A retry hashes each source file that is newer than its installation. A file of the cache that Python opens counts as a tested path, so it matters only in a retry: hosts have their own caches, and counting contents would refuse restarts. Native reads of the cache, and a tracker's files, are still missed.

**Test.** `tests/training/test_retry_surroundings.py`.
