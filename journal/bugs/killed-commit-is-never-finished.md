# A commit that was killed was never finished or undone

**Found by** an independent check of the file connectors (a model).

**How it showed.** A job that rewrote its own input was killed while it moved files in. Its successor read old and new files together, and left 6,900
rows too many, changed twice. After two kills, a job exited with 0 beside a marker and both attempts' rows.

**Cause.** Only the dead process knew what the commit was to move and delete. A write also counted as finished beside another attempt's marker.

**Fix.** [The plan is stored before the first move](../commits.md), and the next reader or writer carries it out before it lists anything. No write
counts as finished while the folder has a marker. An older test expected Drumline's reader to refuse such a folder. It now expects all of the new
rows, and still that Polars refuses.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_a_rewrite_that_is_killed_in_its_commit_happens_once`. `tests/data/test_commits.py`:
`test_one_that_completes_a_dead_writers_commit_stops_at_each_step`.
