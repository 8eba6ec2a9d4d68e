# A glob listed its whole S3 folder

The text before the wildcard was not sent as the prefix, and the search for a table's log needed the full listing. Both now ask by prefix: 10 requests in place of 62, for two files beside 30,000. `tests/data/test_whole_tables.py` has the test.
