# The backup deleted other files in a run's folder

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A file that an operator had put there went with the run.

**Cause.** Every name in the folder was deleted.

**Fix.** Only the layout's own names are listed and deleted.

**Test.** `tests/formats/test_backup_layout.py`: `test_other_files_in_a_runs_folder_outlast_it`.
