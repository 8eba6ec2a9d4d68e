# After a clean stop, the backup was minutes behind

**Found by** a review (a model). A rebuilt cluster resumed at step 73, where 509 had been saved.

**Cause.** A running run is copied every 5 minutes, and `down` only sent signals.

**Fix.** `down` first asks the leader to copy each run's newest checkpoint. From then on the leader confirms no newer one, or a run that saves twice a second would always be ahead.
That hold ends 30 s after the answer, so an interrupted `down` stops no run. A leader does the same on SIGTERM, for clusters that a service manager stops.

**Test.** `test_a_clean_stop_leaves_the_newest_saved_step_in_the_backup`, and the tests of a sync in `tests/backup/test_evidence.py`.
