# `--env` values stayed in the controllers' files

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** Long after the job, the value was in all three etcd logs, or in SQLite's.

**Cause.** The job's end only wrote a newer version of its record.

**Fix.** The records keep the values encrypted. The key is a part of the program's artifact, which nodes delete when the job ends. A
key from the cluster's token would not do, since the token lies beside the records. A node that is away keeps the key until it returns.

**Test.** `tests/cli/test_secret_variables.py`.
