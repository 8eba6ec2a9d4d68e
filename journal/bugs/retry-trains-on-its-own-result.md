# A retry trained a run on the file that it had saved

**Found by** an independent check of the fixes to reruns (a model).

**How it showed.** An incremental night loaded `model.npy`, trained, and saved it again. A retry with another `--env` value, or an edit, trained the night a second time on that result, with exit code 0.

**Cause.** A file that a run both read and wrote was in no note. If native code wrote it, as `torch.save` does, the change even passed for an edit.

**Fix.** A run notes the files that it wrote once its loop had begun, and a digest of its tracked arrays at that point. A new run in its place is stopped if it reads such a file in set-up and starts with other arrays, or reads one in its loop before any collective call. That covers a model that is loaded from the newest of several files, or first saved on that night, and one that a child process saved over.

The first version refused whenever a file had been read and rewritten, which stopped every edited retry that kept a history. Comparing the start let those through, but also a model that is blended with the file below the loop, or is not tracked. Nothing in the reads and writes tells such a model from a history, and a wrong model is worse than a refusal. So a retry is again refused when `fn` reads such a file at a place that `fn` names, unless some rank has written it since. The message says to take the first try's lines out, or to append. Telling the two apart by format or reader was rejected: boosters are saved as text, and histories as Parquet. Putting the earlier file back was rejected, since it would rewind the user's ledgers too.

Only the start is compared for files elsewhere, which may be a library's cache, and after a lost machine, when nobody is there to mend a history. Then only a call on the same rows takes a finished run's place, since any other may be the next round. A function with no loop has no start, so any file that it read and replaced counts. What a child or a task reads or writes is not checked, and a file that is opened with `"r+"` counts only as written. Refusing a task's read was tried and undone: the error came out of `open`, and a task that falls back on any exception trained from zero. It would have to fail the run instead. The digest costs one pass over the tracked arrays in each run of a submitted job.

**Test.** `tests/training/test_own_results.py`, and `test_a_retry_does_not_start_a_run_from_the_file_that_it_saved` in `tests/training/test_unseen_reads.py`. The open cases, and the refused histories, are expected to fail in `tests/training/test_rerun_gaps.py`.
