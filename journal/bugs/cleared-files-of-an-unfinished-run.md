# A restarted program lacked the files of earlier epochs

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A program that empties its output folder at its top ended with two of five models, and exit code 0.

**Cause.** An unfinished run went on without a look at the files that it had written.

**Fix.** The program notes those files twice a second. If it has cleared one away, and the rest of the run does not
write it again, the whole run is trained again, with a message. Deciding before the run goes on was rejected, since most
such files are written over anyway. A file counts as cleared only if no older one with its suffix is left, since the
first version trained a run twice whose loop kept only its newest files. Watching the program's own removals was tried,
and did the same for a program that prunes old snapshots: nothing says whether a removed file is wanted back. A run that
has overwritten a file that it read is never trained again for this, since it would start from its own result.

**Test.** `test_files_that_an_unfinished_run_wrote_come_back` in `tests/training/test_retries.py`.
