# A file of a set size went on at its end

**Found by** an independent check of the fixes (a model).

**How it showed.** Set-up gave a file its size, and the loop filled it. After a restart the rest was written behind that.

**Cause.** Outside `gang.folder`, a writer was put at the end of its file.

**Fix.** Checkpoints hold each writer's position.

**Test.** `test_a_file_of_a_set_size_goes_on_at_its_position` in `tests/training/test_whole_files.py`.
