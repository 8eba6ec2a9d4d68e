# A retry ignored another `--env TZ`

**Found by** an independent check (a model).

**How it showed.** Rows and a run kept the first zone's hours.

**Cause.** Only reads of `os.environ` were seen.

**Fix.** A variable that the script does not name was sent for other code, so finished work that can be repeated is done again, unless it is named like a credential. Counting it for all work sent a run back to step 0 for `NCCL_DEBUG`. Those of libc always count. It costs the finished work of a retry that only changes something like `NCCL_DEBUG`. Wrapping `getenv` was rejected, since libc's own calls do not pass a wrapper.

**Test.** `tests/training/test_retry_surroundings.py`.
