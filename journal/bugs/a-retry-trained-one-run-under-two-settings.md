# A retry trained one run under two settings

**Found by** an independent check (a model) of what the manual admits.

**How it showed.** Ten steps under `RATE=1` and a retry under `RATE=100` gave 1010, with exit code 0.

**Cause.** A retry compared files and versions, but not `--env`.

**Fix.** The log has a sealed digest of each value. A changed one refuses the retry only while a stored run has a checkpoint, since a write begins afresh and a step's function has no half. A password looks like a setting, so `--accept NAME` lets it pass. That takes a name and no token, so that a scheduler's command can keep it. S3's keys pass unasked.

**Test.** `tests/steps/test_running_again.py`.
