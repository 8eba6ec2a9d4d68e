# Readers and writers of the loop's files that nothing saw

An independent check (a model) found or mended these. The tests are in `tests/training/test_own_files.py`.

| What went wrong | Cause | Fix |
|---|---|---|
| A command, or native code with no `fanotify`, read the lines of lost steps | A log was put right only for a read that was seen | One that is sure to be the rank's alone is put right as soon as a read could go unseen |
| A command read a later step's file | The kernel does not say which other process read it | Once the loop has run a command, any process's read counts |
| Native code read the log of a rank that restored later | Only the logs of ranks that had restored were watched | All logs that the program knows are |
| Another program's lines were moved out of a log that native code wrote | A log with no stamp counted as the rank's own | Where it could have one, it counts as nobody's, and reading it stops the run |
| A stamp could go to a file that another thread was opening | The newest file with no name was taken | All such files are, and the name decides at the write |
| A repeated ending was stopped, so its file kept the first attempt's value (`test_rerun_files.py`) | The first ending's stamps counted as those of lost steps | A trial does not look for them |

Two wider rules were rejected, because they would stop ordinary runs. Counting any process's read of a log that cannot be put right would hit a loop that runs `nvidia-smi` while TensorBoard follows it.
Refusing every log with no stamp would hit each run that reads its own log on an older NFS. [Later](../own-logs.md#the-trail-of-opens) we accepted that.

Searching the collector's two younger generations at each `open` cost up to 0.8 ms, so the second is searched only after a collection, or if the first has no such file.
