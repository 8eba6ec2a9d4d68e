# The path of the program's copy was an edit

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** A resume in a new job was refused if its loop read a path made from `__file__`.

**Cause.** Each job has its own copy of the program, and the record of set-up left out only the working folder.

**Fix.** It leaves out the folder of the copy too.

**Test.** `tests/training/test_program_paths.py`.
