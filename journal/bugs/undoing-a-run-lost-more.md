# Taking back a replaced run's files lost more than its result

**Found by** two independent checks (models).

**How it showed.** After a requeue a model began from nothing, a later `dl.once`'s update was undone, and a Delta table became unreadable. A run that swapped its model's folder by renaming started from its own result.

**Cause.** Each file was taken back alone, whatever else the run or the job had done. The files of a renamed folder were not followed.

**Fix.** A file stays, and the new run is refused when it reads it, if it is a table's, if a later `once` may have changed it, or if it is new and an input of the run is gone. A renamed folder's files count as written. Deleting the whole mechanism was rejected, since it would refuse each edited retry of a run that saves over its start.

**Test.** `test_a_file_stays_if_taking_it_back_would_lose_more` and `test_a_folder_that_was_swapped_in_holds_the_runs_result`.
