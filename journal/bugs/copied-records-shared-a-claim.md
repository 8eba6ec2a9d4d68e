# A copy of the records shared the original's backup

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A clone's model counted as the copy of the original's run. Old records that were confirmed during an outage of
the backup gave an id again, and deleted that run's only copy.

**Cause.** Both had one cluster id and so one claim, and restored records did not wait for a listing.

**Fix.** Confirmed records answer no look-up before a listing, and take a new claim before they begin a run. The original is then
refused by name.

**Test.** `tests/backup/test_evidence.py`: the two tests of confirmed records.
