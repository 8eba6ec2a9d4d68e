# A warm start missed the codes of functions and of unsampled files

**Found by** an independent check (a model).

**Cause.** Only `Vocabulary.transform` on a dataset showed in the plan, and eleven footers stood for a table.

**Fix.** A function is searched as for its fingerprint, and counts as coding with each vocabulary that it holds. Its codes may be in any column, so dropping one does not excuse it.
All files of one write have the same note, and their names tell the write, so one footer of each is read. Reading all would cost a request for each file of a 40 TB table.

**Still open.** A vocabulary that the function loads itself exists only in executors, after the check. Renamed files do not tell their write, and are still sampled.

**Test.** The last four tests of `tests/training/test_warm_start_codes.py`, of which one is expected to fail.
