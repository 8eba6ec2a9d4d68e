# A finished run's file held a later run's result

**Found by** an independent check of the fixes to reruns (a model).

**How it showed.** Each run of a sweep saved to one absolute path in the working folder, and the program read it after each. After a restart it got the last run's result every time, with exit code 0.

**Cause.** Such a file need only be there, as in 0.4.0, so a finished run does not write it again.

**Fix.** None. Two attempts failed. Comparing the file's contents [undid later steps](early-stage-overwrites-the-best-file.md). The second ran the code below the loop again only if the file was exactly as another run had left it, and kept the later result aside. It passed the sweep. Another check (a model) then found that set-up, which runs again too, emptied a log that it opens with `"w"`; that a retry which failed between the stages lost the copy and ended with the first stage's model; and that a program which skips its last stage by a mark failed in each retry. 0.4.0 ran all three rightly, so it is undone. A fix needs each run's files stored with its checkpoint.

**Test.** The tests of absolute paths in `tests/training/test_stages.py`, where the open cases are expected to fail.
