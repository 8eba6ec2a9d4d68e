# A log of `logging` was read back with the lines of lost steps

**Cause.** A file is watched if its path is an argument of the call that the user's code made. `basicConfig` has it in `**kwargs`, `dictConfig` in a dict, and a `FileHandler` makes it absolute, or opens it only at the first record.

**Fix.** A file that a `FileHandler` opens counts as the user's if only frames of `logging` lie between. A log that another library sets up for itself stays unwatched, so that it does not use up the 4 MiB that a checkpoint has for logs.

**Test.** `test_a_log_of_logging_is_read_back_as_without_a_restart` in `tests/training/test_own_files.py`.
