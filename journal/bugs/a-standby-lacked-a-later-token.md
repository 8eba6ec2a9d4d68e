# A standby lacked a later cluster's token

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** A standby that had the recovery key could not retry what a later cluster had stored, until it was unlocked and started again.

**Cause.** Only `backup unlock` read the backup's tokens.

**Fix.** Taking a key reads them too, and its job gets those that the cluster lacks.

**Test.** `test_a_standby_opens_what_a_later_cluster_has_sealed` in `tests/backup/test_rebuilt.py`.
