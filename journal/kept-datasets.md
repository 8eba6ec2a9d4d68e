# Kept datasets

Two sweeps preprocessed the same rows, and a 30-day window made 29 days again each night, because rows ended with their job.

## Copies, not lineage

One design leaves the blocks in the object stores with a stored plan that remakes lost ones. It needs one copy. But the stores belong to jobs and
do not outlast a node, a stored plan holds pickled functions that must load weeks later, and the inputs may be gone by then. It was not built.

The design that was built makes a dataset an artifact, like a checkpoint. Syncing, checking, repair, zones and draining then need no new code.
It costs three compressed copies, and reads pass through the holder's event loop in pieces of 1 MiB. A block is compressed whole, so a reader of one column fetches all.

A checkpoint puts a part in a volume by its digest. A dataset puts runs of blocks there instead, so that a task mostly reads one volume, of at most about 256 MiB.
A volume's identity includes the root's digest, so storing begins only once every block is made.

## Rules

- `keep` of a taken name returns those rows. Refusing would fail every restarted program and every sliding window.
- That `keep` prolongs the dataset. Otherwise `days=35` could return rows that expire a second later.
- A reader is a job, not a connection, so it survives a change of leader and its own restart.
- A node deletes a committed copy only if a record says that it was dropped. Records that merely lack it may be old.
- The notes on splits and codes that written Parquet carries are in the root too, so the same checks see through `keep`.
- Kept rows are far larger than checkpoints, and must not delay them. So they get half of the turns for repairs and a scrub of their own, and a node does not hash them as it starts.

## Measured

This is one run, with three nodes on two cores of a heavily loaded host. Keeping 12 million rows (480 MB, and 295 MB stored) took 2.7 s, and a scan 1.6 s.
A second job's first step came after 1.2 s. Nothing larger has been measured.
