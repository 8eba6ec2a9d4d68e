# A retry trained a run on the file that it had saved

**Found by** an independent check of the fixes to reruns (a model).

**How it showed.** An incremental night loaded `model.npy`, trained, and saved it again. A retry with another `--env` value, or an edit, trained the night a second time on that result, with exit code 0.

**Cause.** A file that a run both read and wrote was in no note. If native code wrote it, as `torch.save` does, the change even passed for an edit.

**Fix.** A run notes such files as it left them. In a retry, a new run of the same name and round is refused while one is still so. After a lost machine only a call that is equal but for readings of the clock is, since any other may be the program's next round. That also stops an edited retry whose `fn` merely updates a cache, until the cache is removed. The usual native writers are watched for this. A file that another native writer replaces still passes for an edit.

**Test.** `test_a_retry_does_not_start_a_run_from_the_file_that_it_saved` in `tests/training/test_unseen_reads.py`.
