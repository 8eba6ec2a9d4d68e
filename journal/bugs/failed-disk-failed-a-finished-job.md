# A failed or hung disk failed `submit`, and a job that had done its work

**Found by** an independent check of a recorded history (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `submit` exited with 1 while its job ran | It took an error in reading the log for final | The node counts as out of reach, and the controller's copy is read |
| A program that returned was failed with "code 1" | Its saved files could not be looked for | A disk that fails or hangs then counts as a lost machine, so the program starts again |
| After a stall of 25 s, the last lines were missing | The end was told after 10 s | It waits up to 120 s more for output that is being written |

Reading the code showed that an error in listing the program's copy passed for an empty folder. It is raised now.

**Test.** `test_a_program_whose_files_are_on_a_failed_disk_starts_again` in `tests/node/test_hung_folders.py`.
