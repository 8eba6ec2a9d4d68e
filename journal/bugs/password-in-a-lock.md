# The controller stored a password from a job's requirements

**Found by** an independent check of the manual (a model).

**How it showed.** `name @ https://user:password@host/name.whl` left the password in the job's record.

**Cause.** uv takes credentials out of an index's address, and keeps those of a library's own.

**Fix.** Such a lock is refused before it is sent. Sealing it as `--env` is sealed would not do, since a retry reads the lock after that key has gone.
The cost is that such a job needs `~/.netrc`, as the manual already said. A secret in the query of an address cannot be told from any other text.

**Test.** `tests/launch/test_locking.py`.
