# Encryption on disk, and the backup's recovery key

## The problem

A writer of the backup could run code on the cluster, and a reader saw every model. Spill files, checkpoints, logs and records lay plain on the disks. Encryption mends that, but a lost key is a new way to lose models.

## Keys

| Option | Why not, or why |
|---|---|
| A random key for each folder, stored under the token | One damaged file loses every checkpoint of a node, and a change of token needs a migration that survives kills |
| A random key for the backup, stored in it under the token | A purge by age takes the oldest file first, and a restarted cluster could not write it again |
| **Keys that come from the token, and a list of old tokens** | There is no key file to lose, and nothing is rewritten when the token changes. The price is that old tokens must be kept, and go on opening what they sealed |

The recovery key comes from the token that began the backup. A cluster seals only under a key that it finds in use there, and only `backup init` and `backup upgrade` begin one, after they have printed it. The backup keeps each writer's token under that key, because checkpoints' texts and stored steps are sealed under tokens. So the key alone resumes a run, even one saved after a change of token. It follows that the key is worth as much as the token.

A node tells a wrong token from damage by the digest of the sealed manifest. It stops for the first, since the controller would otherwise replace or give up sound copies.

The upgrade's mark says "in progress", and is sealed. A mark that said "done" could be deleted, and the next upgrade would then seal a stranger's pickle. A writer who deletes every sealed description and token can still make a backup look old, so the manual says to ask why.

Jobs' logs in the backup first kept their Fernet tokens, which are not bound to their paths. New parts are sealed as runs' files are, and a log that is all Fernet tokens still opens, so one whose token the upgrade lacks is not lost. They are under the backup's key, since [old tokens must open nothing there](bugs/an-old-token-opened-the-backup.md).

## What it costs

These are three alternating runs of each on a busy host, with a load of 100 to 200 on 32 cores.

| CPU time | Plain, with checksums | Encrypted |
|---|---|---|
| Writing a spill file, in s for each GB | 0.36, 0.45, 0.40 | 0.94, 0.66, 0.87 |
| Reading it | 0.19, 0.23, 0.22 | 0.43, 0.29, 0.39 |
| Reading 4 KB of it, in µs | 15, 16, 15 | 27, 20, 24 |
| Looking up 100,000 rows of 16 floats in a saved table's copy, in ms | 6.5, 5.1, 9.7 | 14.9, 14.5, 14.0 |
| The nightly job and its cluster, in s | 37.4, 25.8, 26.3 | 26.7, 26.6, 25.1 |

The last row is `benchmarks.jobs.nightly --gb 0.25 --nodes 2 --slots 1 --workers 2 --memory 32MB --epochs 2`, with its warm-up. It spills, and all six runs ended with the same weights. The first also generated the logs. The cost is lost in the noise at this size.

It is lost in the noise at 8 GB too. These are three alternating runs of `benchmarks.jobs.nightly` on a quiet host of 32 cores, as the parent of 89a98d46 / that commit. All ended with the same weights.

| Seconds | `host` | `tight` |
|---|---|---|
| To the first step | 4.2 / 3.5, 3.5 / 3.6, 3.6 / 3.7 | 3.9 / 3.5, 3.6 / 3.8, 3.6 / 3.6 |
| In all | 63.7 / 48.6, 50.9 / 52.6, 52.7 / 57.8 | 55.5 / 49.0, 52.5 / 50.4, 52.2 / 53.2 |

The cipher takes 8 MB in a daemon, of which 1.8 MB is private. A node loads it when it first seals something.

Two readers of Parquet pay more. A dictionary on disk is now read in whole windows of 4 MiB, where it was mapped. The rare row group that only Polars can decode is copied to memory, since Polars cannot read a sealed file. Neither was timed.
