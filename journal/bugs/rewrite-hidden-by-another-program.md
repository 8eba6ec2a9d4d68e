# Another program's write hid a finished rewrite

**Found by** an independent check of a recorded history (a model).

**How it showed.** A job added 100 to a table in place. Another program compacted the table, and the job's retry added 100 again, with exit code 0.

**Cause.** A finished rewrite was recognised only by its tag in the input's names.

**Fix.** Its note now has a digest of the newest file that it replaces. If that file is gone and the input has older files of others, a finished write counts as made: it is passed over under its key, and refused without one.
An unfinished one is refused, since nobody can tell. Compactions, and input that the attempt has itself put there, are exempt. A program that copies new input in with its old times is refused too, and needs a new key.

**Test.** `test_another_programs_write_does_not_hide_a_finished_rewrite` in `tests/data/engine/test_rewrites.py`.
