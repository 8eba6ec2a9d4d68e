# Another program's write hid a finished rewrite

**Found by** an independent check of a recorded history (a model).

**How it showed.** A job added 100 to a table in place. Another program compacted the table, and the job's retry added 100 again, with exit code 0.

**Cause.** A finished rewrite was recognised only by its tag in the input's names.

**Fix.** Its note now has a digest of the newest file that it replaces. If that file is gone and the input has older files of others, the write is refused. Compactions, and input that the attempt has itself put there, are exempt.
Passing over a finished write was tried first. A check showed that a table which its producer had delivered again was then left uncleaned, and nobody can tell that from a compaction. So such a retry now needs a new key.

**Test.** `test_another_programs_write_does_not_hide_a_finished_rewrite` in `tests/data/engine/test_rewrites.py`.

New files were taken for the attempt's own, so a compaction during the next attempt still hid the rewrite. A folder that has been filled anew, with no
receipt, must now have the rows that the first write found. That costs one more scan of such a folder, and a refusal if the program fills it with other rows.
