# A run from the backup did not notice what lost steps had removed

**How it showed.** A loop did `if exists(f): work(); remove(f)`. The cluster was lost after that step, and the run went on from an earlier checkpoint in the backup. It skipped the work, with no error.

**Cause.** The notes of lost steps go with the controllers. A file that they made has a new time, but one that they removed has nothing.

| Option | Why not |
|---|---|
| Refuse a test of an absent path in any folder that has changed since | The home folder, `/tmp` and an output folder always have, so a test for a `stop` file would end most such runs |
| Leave a hidden file in its place | The folder could no longer be removed |
| Make each removal wait for the backup | A slow backup would stop the steps |

**Fix.** Before the loop removes a file that it has not made, the time is put in an extended attribute of the folder. A run from the backup that finds a path absent stops if the nearest folder has such a time after its checkpoint. Where a folder cannot take the attribute, any change of it counts. A failed `unlink`, `rename` or `open` is a test too.

**Tests.** `test_a_run_from_the_backup_stops_at_a_file_that_lost_steps_removed`, and the one below it.
