# A power cut emptied the files of saved steps

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** A loop saved its best model at step 5, and step 20 was saved. After a power cut the run resumed and ended well, but the file was empty and the log lacked lines.

**Cause.** The checkpoint was durable, and the files that its steps had written were not.

**Fix.** Before each snapshot, a rank syncs the files that it is seen to have written. Syncing their folders too made those inputs of the run, so that a retry trained it again. A new file's name therefore rests on the file system's committing it with the file. That adds an `fsync` for each to the pause of a checkpoint. Native writes, and runs with `deterministic=False`, are not seen.

**Test.** `tests/training/test_files_of_saved_steps.py`.
