# A folder on S3 was read as a glob

**Found by** trying the leads of the independent checks (a model).

**How it showed.** A read of `t[1]`, just written, gave the rows of `t1`.

**Cause.** Only on a disk was the name tried as a folder first.

**Fix.** On S3 it is too if it has a bracket, for one more request. A `*` or `?` matches itself, but its siblings as well, and is still a glob there.

**Test.** `test_a_folder_named_like_a_glob_is_itself_in_s3_too`.
