# A late S3 copy doubled rows, or shut a table

The client repeats a copy after 10 s of silence, and the first may still land. Nothing in the folder said that its write was over. Now [receipts](../receipts.md#s3) do. `tests/data/test_receipts.py` has the tests.

A request that reaches the store late finds no source. What is left is a copy that the store has begun, and finishes only after the next overwrite. No request cancels that, and other libraries read no receipts, so for them it is still open.

A folder for each version would not help, since they read all folders below the table's.

A multipart copy seemed a way out, since an upload completes only once and a successor can abort it. It was tried on SeaweedFS 4.18, where the object was deleted as soon as a rival request had its answer:

| A completion raced with | Rounds | The object came back |
|---|---|---|
| An abort of its upload | 60 | Never |
| Two repeats of itself | 13, of over 2 s each | Never |
| A repeat and an abort, while its own gateway was paused | 79 | 3 times |

The last is the fault behind this bug. Two gateways served one filer, and one was paused 1 to 15 ms after it was sent the completion. Through the other, the repeat, the abort and the deletion all succeeded, in the three bad rounds after 18 s. The paused one then woke and stored the object, which was listed and could be read.

So a multipart copy does not fence a request that stalls inside this store, and it was not built into the commit. It would also take three requests for each file, and leave a killed writer's uploads unlisted. Amazon's S3 could not be tried.

`tests/data/test_s3.py` has the expected failure, `test_another_library_leaves_out_a_file_that_s3_copied_late`.
