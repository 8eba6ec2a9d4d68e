# A function's block was one S3 object of any size

Blocks that the user had shaped were kept whole, and S3 takes 5 GB in a request. They are now cut at 128 MiB. `tests/data/test_whole_tables.py` has the test.
