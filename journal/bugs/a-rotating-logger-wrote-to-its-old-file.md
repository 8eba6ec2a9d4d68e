# A rotating logger wrote to its old file after a restart

**Found by** an independent check of the fixes (a model).

**How it showed.** A `RotatingFileHandler` in `gang.folder` lost lines after a restart. No release had this.

**Cause.** [A restore now moves set-up's file to its later name](the-folder-came-back-with-other-files.md), and the new process's logger went on writing to it.

**Fix.** A descriptor whose file had no writer at the checkpoint gets the file that now has its first name.

**Test.** `test_a_rotating_logger_goes_on_in_its_newest_file` in `tests/training/test_whole_files.py`.
