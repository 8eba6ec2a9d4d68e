# A chmod sent a run back to step 0, and a replacement went unseen

**Found by** an independent check (a model).

**How it showed.** After a `chmod` or an equal copy, a restarted run began anew. On another host, files with other rows
of the same size and time were mixed in.

**Cause.** Other inodes meant other data on the same kernel, and a copy on any other.

**Fix.** An unfinished run with other inodes goes on after the comparison of saved blocks that a resume makes. That
costs one more pass over the rows that it has read.

**Test.** `test_input_of_the_same_size_and_time_is_known_by_its_rows` in `tests/training/test_passed_runs.py`.
