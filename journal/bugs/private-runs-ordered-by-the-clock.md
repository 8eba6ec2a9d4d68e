# Private clusters ordered a name's runs by the clock

**Found by** an independent check with a recorded history (a model).

**How it showed.** The clock went back an hour between two programs that used different folders. The name then gave the older model.

**Cause.** Folders were compared by their runs' times and their files' times.

**Fix.** A name's file in each folder now holds a rank. A call to `train` first raises its controller's ranks above all of them. An empty file, as 0.6.0
wrote it, counts by its time. It costs two requests for each named run.

**Test.** `tests/launch/test_kept_runs.py`: `test_a_name_means_its_newest_run_though_the_clock_has_gone_back`.
