# The backup was not used, or was given up too soon

**Found by** an independent check of the operator's tools (a model).

**How it showed.** With only the nodes lost, a load failed though the backup had the run. On a rebuilt cluster, three seconds of
outage raised `DataLostError`.

**Cause.** Only adopted runs were restored, and any failure ended a restore.

**Fix.** Any run without holders is restored from a whole copy of its checkpoint. Only damage raises `DataLostError`. An outage is
waited for as long as when writing.

**Test.** `tests/backup/test_evidence.py`: `test_a_run_whose_nodes_are_all_lost_comes_back_from_the_backup` and the next.
