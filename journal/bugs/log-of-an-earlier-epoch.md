# A log that the first epoch opened was gone after a restart

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** The variable was `None` again, and the run ended with `AttributeError`.

**Cause.** Files were left out of checkpoints, on the view that the code which runs again opens them.

**Fix.** A text file that is open for writing is saved by name. A restore takes the new process's own, or opens it for appending.
Binary files are left out as before, since bytes that are written twice would spoil them.

**Test.** `tests/training/test_loop_variables.py`.
