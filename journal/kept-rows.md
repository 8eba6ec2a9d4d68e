# Kept rows

A study of a nightly pipeline found that one night worked and the second did not. Rows ended with their job, so a window of 28 days made 27 of them again, or went through the staging copy that Drumline exists to avoid.

A first version is at 51cde156. It was never merged. This entry has the design that it and the present one share, and what changed.

## Copies, not lineage

One design leaves the blocks in the object stores, with a stored plan that makes lost ones again. It needs one copy. But the stores belong to jobs and do not outlast a node, a stored plan holds pickled functions that must load weeks later, and the next night overwrites its input. It was not built.

So a version is an artifact, like a checkpoint. Syncing, sealing, checking, repair, zones and drains are the code that checkpoints use. It costs three compressed copies, and reads pass through a holder's event loop. A block is compressed whole, so a reader of one column fetches all.

A checkpoint puts a part in a volume by its digest. Kept rows put runs of blocks there, so that a task mostly reads one volume. A volume's identity includes the root's digest, so storing begins only once every block is made, and the stores hold a fourth copy until then. That is what stands in the way of keeping rows as fast as they are made.

## What changed from the first version

| First version | Now | Why |
|---|---|---|
| A taken name returned its rows | An error, unless `exists=` says otherwise | That rule served replayed programs. It silently gave old rows after an edit |
| No replace | A replace names the one version that it may replace | A stored call that is retried after the next night must not undo that night. Nor may two jobs that each add to one name lose the other's rows |
| A name meant the same version for a whole job | A dataset has its version, and `dl.kept` asks anew | Steps store their datasets, so nothing is looked up again after a loss. A notebook would never have seen a replace |
| A reader was a running job | Also a job that can be retried | Its stored run must go on to the same bits |
| A call was known by its artifact | By a tag that is drawn when it is stored | A process that dies after the commit must find that commit, even if the name has moved on |
| Names were answered from any records | Only from current ones, and each commit counts as a deed | Old records would silently give a version that had been replaced |
| A record of each dropped version, for ever | None | A copy that was noted at a time of which the records know nothing condemns them. So records that lack an earlier one have dropped it |
| It counted as a program, which may lie on one host | Two hosts, as a checkpoint | A program can be submitted again |
| The loser of a race had its copies dropped at the commit | Its writer abandons them afterwards | A repeat of that commit could have found the name free, and given it to dropped copies |
| 5% of a disk stayed free | Also as much as kept rows take | Kept rows cannot be evicted, and a job that spills needs far more than a checkpoint |
| A block's bytes were the frame's | They pass through Arrow's `take` | What lies under nulls may differ when a lost block is made again, and its digest must not |
| A run's identity had the root's digest | That of the blocks | The root also says which volume has each, which depends on the number of nodes |
| A source had its list of blocks | It fetches the root | A stored call may take 64 MB, and one day's source now pickles to under 1 KB |

A replace is two writes, and a crash may keep only the first. The new record names the old, so the next leader finishes it.

Each note of a volume asked whether all volumes were noted, which is quadratic. That was harmless for a checkpoint's few, so the search now goes on from the last volume that lacked one. The old search was not timed. With the new one and 300 made-up nodes, committing and noting 1,000 volumes took the controller and its test bench 0.4 s of CPU, and 6,000 took 2.2 s.

Rows with a `repartition(by=)` that no function has used are refused. A function after `keep` would silently have seen parts of keys. Storing the grouping in the root would only have repeated the shuffle.

## Measured

`python -m benchmarks.jobs.kept_rows` keeps the nightly job's rows on eight nodes of one 32-core host, and starts a second job of 16 ranks on them.
With `--gb 2 --times 4`, 17 million rows took 713 MB for each copy. Other work held the host at a load of 40.

| | Seconds |
|---|---|
| `keep` of materialized rows | 5.2 to 5.6 |
| From `dl.kept` to the first step | 1.4 to 2.6 |
| The same with 20,000 rows from `dl.range` | 0.8 to 1.3 |
| The sum of one column, which reads all | 1.0 to 1.5 |

The aim was a second job's first step within 1.5 s. At a load of 40 on 32 cores it took 2.6, 2.1, 1.6, 2.1, 1.9, 1.4 and 1.7 s.
A run on 20,000 generated rows, in turn with the last four, took 1.2, 1.1, 0.8 and 1.3 s. So starting a gang and executors is most of it, and kept rows add 0.4 to 0.9 s at that load.

Of that, opening the name took 13 ms and cutting the splits 2 ms. One process read 80 blocks, 5.1 million rows, in 1.8 s: half in zstd and fresh pages, and a third in waiting for the holder. The rest is encoding the loader's blocks, which any source pays for.

A job of ten stored replaces, each adding rows to one name, had every row once after 15 kills of nodes and leaders. Six million sorted rows with nulls and lists had the same digest whether a node was wiped, paused or drained as they were stored.

Opening 28 names took 0.18 s, and counting their 2.8 million rows 0.13 s. Nothing over 713 MB, or on more than one host, has been measured.

## An independent check

A model lost and doubled no row through a power cut, a new token, a wipe of each node in turn, blocks of strings, lists and categories that were made again as they were stored, `--redo`, a cluster rebuilt from its backup, or three programs that each added to one name six times while leaders and nodes were killed.
It found four holes, all in which version a name means: [old records](bugs/old-records-deleted-kept-rows.md), [a replace after `collect`](bugs/a-replace-undid-rows-that-no-plan-showed.md), [tasks](bugs/a-task-looked-a-kept-name-up-again.md) and [private clusters](bugs/private-clusters-had-a-version-each.md).

Kept rows are never evicted, since they were confirmed and cannot be made again. They are kept from crowding out other work by being refused.
