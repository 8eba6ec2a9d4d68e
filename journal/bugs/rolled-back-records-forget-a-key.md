# Rolled-back records forget a key

**Found by** an independent check of the operator's tools (a model).

**How it showed.** With no backup, the controller's folder was put back from before a keyed job, and the operator ran `confirm-records`. The key then ran from its top, and doubled an append.

**Cause.** Nodes count the jobs' calls, which exposes the rollback, but they know no keys. Refusing every key that the records lack would refuse every new night.

**Open.** No fix was tried, for want of time. Nodes could keep the digests of the newest keys, which needs a new field in each heartbeat's answer and in their folders. With a backup, the key is known.

**Test.** `test_a_key_that_the_old_records_never_had_does_not_begin_again`, an expected failure.
