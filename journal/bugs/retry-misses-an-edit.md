# A retry missed edits to modules and included files

**Found by** an independent check of nightly work and retries (a model).

**How it showed.** After a dict in `settings.py`, a decorated function or an included file was edited, a retry returned
the old model or kept the old scores. It missed 14 of 18 kinds of edit.

**Cause.** A module counted by the statements that seemed to set a name, and files in the program's folder not at all.

**Fix.** A run or write notes the digest of every module that a worker has imported, and of all included files, while it
goes. Any difference begins it anew, even a comment. Comparing every file that was sent was rejected, since an edit to a
script that merely lies beside the program would then cost the run. A variable that the program sets in a module counts
as a value of each function that names it.

**Test.** The tests of modules, included files and a cancelled run in `tests/training/test_retry_edits.py`.
