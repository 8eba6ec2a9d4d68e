# A resumed run was trained again for a draft that had gone

**Found by** an independent check (a model).

**How it showed.** The loop saved to a folder and renamed it, or was cut off in a `write_parquet`.

**Cause.** A file that the run had written and that was missing at its end counted as deleted by others.

**Fix.** Renaming or removing a folder drops the files below it. A table's receipts and staged files are no outputs.

**Test.** `tests/training/test_programs_own_files.py`.
