# The first S3 request was never retried after a timeout

An endpoint that had not answered got 8 s, and one silent connection takes 10 s. It now also gets three retries. `tests/data/test_whole_tables.py` has the test.
