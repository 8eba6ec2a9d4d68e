# A folder on S3 was read as a glob

**Found by** trying the leads of the independent checks (a model).

**How it showed.** A read of `t[1]`, just written, gave the rows of `t1`.

**Cause.** Only on a disk was the name tried as a folder first.

**Fix.** On S3 it is too, as a file or a folder, for one more listing of each glob. If the store refuses that listing, the name is a glob. A first fix covered only brackets, and failed a user to whom S3 does not admit that a key is missing.

**Test.** `tests/data/test_whole_tables.py`: `test_a_folder_named_like_a_glob_is_itself_in_s3_too`, and the two tests after it.
