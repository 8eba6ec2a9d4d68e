# A folder that was made anew lost its note of a removal

**Found by** an independent check (a model), before any release had it.

Lost steps worked on a folder's files, removed the folder and made it again. [The note](a-removal-by-lost-steps-left-no-sign.md) went with the old folder, so a run from the backup skipped that work with no error.

A folder's removal is now also noted on the one above, under its name, and each folder of the path is looked up there. Past 16 attributes, further names share one, which can only refuse. Two first fixes, one note for all names and 16 chosen by a hash, both refused a test in an output folder beside the removed one.

**Tests.** `test_a_run_from_the_backup_stops_at_a_file_that_lost_steps_removed[in a folder made anew]`, and the one below it.
