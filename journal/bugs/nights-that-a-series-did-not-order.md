# Nights that a series did not order

**Found by** an independent check (a model).

| What happened | Cause | Fix |
|---|---|---|
| Night 1 failed, and nights 2 and 3 exited with 75. Once night 1 was finished, whichever was tried again first ran first, so night 2 could publish over night 3 | A key that was turned away had no place | It gets one: in the backup if there is one, and otherwise as a job that has ended |
| Under Slurm, `--series` without `--backup` did nothing | Each night's cluster is new | It is refused |
| A night began while another cluster still ran the one that it had abandoned | Only the taking of the same key waited for a handover | `--abandon` waits too |
| A finished key with `--abandon` ended a running night | The check for that came after the return for finished keys | It comes first |

**Tests.** `tests/control/test_series.py`, `tests/backup/test_series.py` and `test_a_series_is_refused_without_a_backup`.
