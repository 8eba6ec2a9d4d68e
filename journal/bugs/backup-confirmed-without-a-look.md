# A backup was confirmed without a look

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `backup sync` and `down` exited with 0 for a backup that was empty, lacked a pack, or lacked a run that the cluster had
adopted. The model went with the cluster's folder. `down` also exited with 0 when no controller led.

**Cause.** Three functions each decided what the backup lacked, each with its own exemptions, from a listing up to five minutes old.

**Fix.** `Confirmations` answers a sync, a run's wait and a key's wait from one function. It needs a listing that began after the question:
the next if the agent is idle, and otherwise the one after. Only failures since the question count. Each confirmation costs one or two more
listings. A damaged adopted run now fails every sync until it is deleted, and `down` and SIGTERM exit with 1 whenever they could not look.

**Test.** `tests/backup/test_confirmations.py` and `tests/backup/test_stopping.py`.
