# An advised upgrade sealed a planted run

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** A writer of the backup, with no key, made it look like one of 0.7.0. The cluster advised `backup upgrade`, which sealed the planted run, and loading it ran its pickle.

**Cause.** Whether a backup was of 0.7.0 was judged from files that anyone could write.

**Fix.** Plain files are sealed only with `--from-0.7`. The refusal says when that is right.

**Test.** `test_plain_files_are_sealed_only_on_the_operators_word` in `tests/formats/test_sealed_backup.py`.
