# Brief throttling and expired keys failed the lake readers

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** Ten seconds of 503 ended `read_delta` after 2 s, and `read_iceberg` at once.

**Cause.** Each library read the log with its own client, and with the keys of the moment.

**Fix.** `pyiceberg` now reads through our client, also for a catalog's table. `deltalake` takes no other client, so opening and loading are repeated whole under our client's rules, with the status taken from its error's text. A long log is so read again after each failure.

**Test.** `tests/data/lake/test_in_s3.py`.
