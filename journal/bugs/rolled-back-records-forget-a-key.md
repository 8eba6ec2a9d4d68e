# Rolled-back records forget a key

**Found by** an independent check of the operator's tools (a model).

**How it showed.** With no backup, the controller's folder was put back from before a keyed job, and the operator ran `confirm-records`. The key then ran from its top, and doubled an append.

**Cause.** Nodes count the jobs' calls, which exposes the rollback, but they know no keys.

**What failed.** Refusing any key that confirmed records lack passed the test below, but refused every new night's key too, for good.

**Open.** Nodes could keep the digests of the newest keys. That needs a new field in each heartbeat's answer and in their folders, and there was no time to try it. With a backup, the key is known.

**Test.** `test_a_key_that_the_old_records_never_had_does_not_begin_again`, an expected failure.
