# A task's run asked the program about its files

**Found by** the whole suite.

**Cause.** Members asked the job's program about the loop's files and memory maps. If a task had called `train`, that process did not have the run, so a loop's first use of a file failed, and lost steps' changes to a map were not known.

**Fix.** They ask the process that drives their generation.

**Test.** `test_so_is_one_of_a_run_that_a_task_drives` in `tests/training/test_loop_files.py`.
