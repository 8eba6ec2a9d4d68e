# A chmod of an input ended the job

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A job raised `DataLostError` after its files got another mode.

**Cause.** A new ctime counted as a change, since it is the only sign of a file that was overwritten with its old size and time.

**Fix.** The listing keeps the mode and owner. On the same inode, a change to them explains a new ctime, as a new hard link does.
An overwrite in place that keeps the size and time and also changes the mode now passes. A `chmod` to the mode that the file had
leaves only the ctime, like such an overwrite, so it still ends the job, as in 0.4.0. Only a digest of every input, taken at the listing,
could tell the two apart. The old bug was worse than the new gap: any `chmod` cost a night, while the gap takes a writer that restores
the old time, keeps the size and changes the mode, all during the job. A hard link opened the same gap before.

**Test.** `tests/data/test_silent_changes.py`: `test_a_file_may_get_another_mode_after_it_was_listed`, and the test after it.
`tests/data/test_unnoticed_damage.py`: `test_a_file_that_is_overwritten_in_place_and_also_changed_otherwise_is_refused`. The open cases are expected failures.
