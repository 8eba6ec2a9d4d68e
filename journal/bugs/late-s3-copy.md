# A late S3 copy doubled rows, or shut a table

The client repeats a copy after 10 s of silence, and the first may still land. Nothing in the folder said that its write was over. Now [receipts](../receipts.md#s3) do. `tests/data/test_receipts.py` has the tests.
