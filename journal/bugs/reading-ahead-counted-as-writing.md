# Reading ahead was taken for a function's write

**Found by** the storm. A map whose first attempt had been lost took 12 s where the others took 6.

**Cause.** A raced task runs once more alone if its stage [has written anything](slow-copy-spoilt-a-file.md), by the kernel's count. A file that is not in the page cache was read ahead with `sendfile` to `/dev/null`, which the kernel counts as written.
So every scan of cold files with a `map_batches` paid twice for each race and each loss. We first blamed Polars' writes to an eventfd, and built an excuse for those before `strace` showed that executors make none.

**Fix.** `splice` through a pipe is not counted. 400 MB from a cold disk took 0.22 s either way, with 0.06 s of CPU against 0.05, three times each in turn.

**Test.** `test_reading_a_file_ahead_is_not_taken_for_a_functions_write`.
