# A late S3 copy doubled rows, or shut a table

The client repeats a copy after 10 s of silence, and the first may still land. Nothing in the folder said that its write was over. Now [receipts](../receipts.md#s3) do. `tests/data/test_receipts.py` has the tests.

A request that reaches the store late finds no source. What is left is a copy that the store has begun, and finishes only after the next overwrite. No request cancels that, and other libraries read no receipts, so it is listed as a limit. Multipart uploads would help only on a store that orders a stalled completion with its repeat, which we could not test.
