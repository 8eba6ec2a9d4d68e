# A late S3 copy doubled rows, or shut a table

The client repeats a copy after 10 s of silence, and the first may still land. Nothing in the folder said that its write was over. Now [receipts](../receipts.md#s3) do. `tests/data/test_receipts.py` has the tests.

A request that reaches the store late finds no source. What is left is a copy that the store has begun, and finishes only after the next overwrite. No request cancels that, and other libraries read no receipts, so for them it is still open.

A folder for each version would not help, since they read all folders below the table's.

A multipart copy may. It was tried by itself on SeaweedFS 4.18, where the object was deleted as soon as a rival request had its answer:

| A completion raced with | Rounds | The object came back |
|---|---|---|
| An abort of its upload | 60 | Never |
| Two repeats of itself | 13, of over 2 s each | Never |

Those completions were not stalled inside the store, and Amazon's S3 was not tried. There was no time to build it into the commit. Each upload's id would have to be stored in the plan, so that whoever finishes a dead writer's commit can end that upload. Each file would take three requests in place of one, and a killed writer's uploads would stay, unlisted, until a lifecycle rule ends them.

`tests/data/test_s3.py` has the expected failure, `test_another_library_leaves_out_a_file_that_s3_copied_late`.
