# A chmod of an input ended the job

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A job raised `DataLostError` after its files got another mode.

**Cause.** A new ctime counted as a change, since it is the only sign of a file that was overwritten with its old size and time.

**Fix.** At first, a new mode, owner or link explained a new ctime. That let an overwrite with a new mode pass, and a `chmod` to the
same mode still ended the job. Now [what was read is digested](../input-digests.md), and is checked again at any new ctime.

**Test.** `tests/data/test_silent_changes.py`: `test_a_file_may_get_another_mode_after_it_was_listed`, and the test after it.
`tests/data/test_unnoticed_damage.py`: `test_a_file_that_is_overwritten_in_place_and_also_changed_otherwise_is_refused`.
