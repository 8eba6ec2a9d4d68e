# A retry trained a run on the file that it had saved

**Found by** an independent check of the fixes to reruns (a model).

**How it showed.** An incremental night loaded `model.npy`, trained, and saved it again. A retry with another `--env` value, or an edit, trained the night a second time on that result, with exit code 0.

**Cause.** A file that a run both read and wrote was in no note. If native code wrote it, as `torch.save` does, the change even passed for an edit.

**Fix.** A run notes the files that it wrote once its loop had begun, and a digest of its tracked arrays at that point. A new run in its place is stopped if it reads such a file in set-up and starts with other arrays, or reads one in its loop before any collective call. That covers a model that is loaded from the newest of several files, or first saved on that night, and one that a child process saved over. A history, a best score or a cache passes.

The first version refused whenever a file had been read and rewritten, so it stopped every edited retry that kept a history. That rule remains for a function with no loop, which has no start to compare. A history that set-up reads also still stops a retry whose edit changes the initial arrays, or that tracks none. Both are loud, where 0.4.0 went on rightly. They stay since the old bug was worse: it trained a night twice with exit code 0. Putting the earlier file back was rejected, since it would rewind the user's ledgers too.

After a lost machine only a call on the same rows takes a finished run's place, since any other may be the program's next round. A model that is blended with the file below the loop, or that is not tracked beside arrays that are, is not noticed. The digest costs one pass over the tracked arrays in each run of a submitted job.

**Test.** `tests/training/test_own_results.py`, and `test_a_retry_does_not_start_a_run_from_the_file_that_it_saved` in `tests/training/test_unseen_reads.py`.
