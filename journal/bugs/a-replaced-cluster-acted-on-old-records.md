# A replaced cluster acted on old records

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** For up to 5 minutes after another cluster had taken the backup over, the first began runs, served old models, and published a half-trained one. Once it knew, it stopped checking its running keys. A cluster could also adopt a log whose run's id meant another run there.

**Cause.** Once a cluster had the backup, it looked at it only every 5 minutes.

**Fix.** It reads the claims before it begins a run, looks up a name or adopts a log, on the queue that no copy holds up. It checks keys while it is refused. A log whose ids clash is refused.

**Test.** `tests/backup/test_rebuilt.py`.
