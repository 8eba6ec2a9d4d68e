# The trial of a run cleared its folder

**Found by** an independent check (a model).

**How it showed.** Set-up ran again to test a new label, and deleted the scores that a later `dl.once` had written. An unfinished run lost the files of its saved steps in the same way.

**Cause.** Rule 5 repeats a run's first steps, and so its set-up. If the steps cannot be compared, the whole run is repeated, with the same effect.

**Fix.** Two rules. The file watcher fails a trial's `unlink` and `rename` of any older file but the run's own small ones, which are copied elsewhere first. And a finished run is not trained again, after a restart or for a label, once a later `dl.once` has its record. That record could also mix one model's score with another model.

It costs a refusal where the function would have deleted files that the program makes again anyway, and where the later `once` has nothing to do with the run. Deletions on S3 or in a database are not guarded. A retry that cannot vouch for a run still trains it again.

The first fix copied later files aside and back. It missed folders in which the run had saved nothing, and is deleted. Refusing every trial once anything later has finished was rejected unbuilt: it stops any sweep that prints its start time. Keeping the copies beside the run's files failed, since the trial cleared them too.

**Test.** `tests/training/test_trials.py`.
