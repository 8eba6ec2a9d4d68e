# Freeing what is spent

**The problem.** Half of `share` peaked at 1.9 times its plain rows, so neither `share` nor `full` fitted on its disks ([the runs](forty-terabytes.md)).
In multiples of the plain rows, the first pass is 0.47, the second 0.4, the segments 0.27 and the training blocks 0.58. Materialized rows were 0.75.
The second pass now goes bucket by bucket. This entry is about the rest.

**What must stay.** Without the first pass, any loss reads all input again, since every map has a piece of every bucket. That and the rows make 1.05.

## The rule

A stored output goes once all that the last stage made of it lies on its own node (`data/scheduler/spent.py`).
Only the loss of that node would call for it again, and that loss would have taken it too. So freeing adds nothing to a machine's loss.
`tests/data/engine/test_spent_inputs.py` loses one to three nodes in turn, and the same tasks are made again with and without freeing.

| Option | Peak | Why not |
|---|---|---|
| Keep the segments | 1.32, by the sum above | Too much |
| Free each as soon as its rows exist, wherever those are | 1.05, by the sum | A gang's machines run no tasks, so their segments' rows lie on all the others. Any loss would then split many buckets again. An earlier prototype, without locality, redid 44 to 81% of the second pass |
| Free by the rule, with a row task for each block as before | Near 1.32, by reasoning | An epoch takes blocks from all over the dataset, so a task's 30 blocks are all used only at its end |
| **Free by the rule, with [one row task for each reducer task](after-the-shuffle.md)** | **1.15,** measured | |

The measured run had 21 GB on four nodes of two slots and 256 MB stores, two members and two epochs. 84% of its row tasks ran beside their segments.

Three cases free nothing.

- **Rows that are read once** are released behind the gang, and a restart makes some again from all over the dataset. Their segments stay, which is 0.74 and the rows in flight.
- **Stores with ample room** gain nothing, and a successor of the driver adopts whatever is left.
- **`collect` and writes** keep no rows in the stores.

Freeing does cost something when rows are lost and their node is not, as with a damaged spill file, and when a node is lost after a drain moved rows to it. Their buckets are then split again.

## Materialized rows

They were compressed as 8-byte numbers, but most of their bytes are arrays of 16 floats. On 6.6 MB of rows, widths of 4, 8 and 64 bytes gave 0.77, 0.78 and 0.54.
The segments want 8: 0.15 against 0.28. So a block goes by the width of a column that has most of its bytes.

With `materialize()` and one epoch, the same 21 GB stood at 1.20 when the rows were ready, and peaked at 1.25 with the blocks in flight, an eighth of the rows in each window.
That run still kept the history's partial sums, which are now freed too.

**With several epochs, materialized rows are stored twice** [where that fits](bugs/rows-stored-twice-without-room.md), about 1.6 in all. We did not free them for their blocks, since the program may read them again and its functions need not repeat.
The cure is one form for both. The blocks' form does not keep nulls or every type, so that needs a new format.

## Who gets the memory

Materialized rows were values, which push intermediates to disk. So they would spill the very segments that were about to be read and freed. They are now intermediates themselves.
Segments that outlast the last stage are marked as kept for recovery, so they spill first and a full disk drops them first.

## A loss on nearly full disks

All of `share` then fitted: its rows were ready after 286 s, and the peak was 171 GB, or 1.03. But after one machine of eight was destroyed, the recovery thrashed.
In 150 s it redid 6,544 of 8,144 scans for 29 segment tasks. We had tested losses only with ample disks. There were four causes.

| Cause | Change |
|---|---|
| A node that had its fill of the gang's rows was kept from every task. The three machines that filled their disks were the gang's, and the cluster was 60% idle | The limit holds back only row tasks |
| A full disk dropped the first pass unless a running task read it. The next window then needed it again | It keeps whatever any unmade task of a demanded stage would read, through lineage. It drops leftovers of a second pass first |
| Lost materialized rows came back a window at a time, and a freed segment counted as a reader still to come. So the recovery's second pass never went | Once one is remade, all follow, in their order. Used segments do not count |
| A recovery's tasks went anywhere until a disk was full | Nodes that take part are asked each second whether they have room, and those that lack it leave the work to others |

`tests/data/engine/test_recovery_room.py` has the scheduler's side of each, on a simulated cluster.
We also ran 21 GB on eight nodes with 128 MB stores and 450 MB disks, and killed one under the gang. Before, 1,755 scans had been redone, of 480, with the epoch under half done.
Now 61 were, and the whole job took 24 s, exactly, with a peak of 1.17. With ample disks, two losses in turn redid 129 scans and 80 of 299 segment tasks, which are their shares.

## Small jobs

We ran 8.4 GB on eight nodes with 16 workers for two epochs, in alternate turns on a loaded host. The figures are seconds to the first step, and then in all.

| Stores | Against | That | After this work |
|---|---|---|---|
| 2 GB | 0.5.0 | 3.5, 4.7, 3.8; 10.5, 14.2, 10.9 | 5.3, 4.3, 3.3; 13.3, 14.7, 8.2 |
| 256 MB | 0.5.0 | 4.1, 4.5, 3.2; 10.1, 15.1, 9.3 | 4.4, 5.2, 4.4; 13.7, 15.3, 11.1 |
| 256 MB | 76d40d03, just before it | 4.6, 4.1, 3.5; 11.9, 10.2, 8.4 | 4.4, 3.8, 3.6; 20.9, 11.2, 8.7 |

The noise is larger than most differences, and the last column has other changes too. But all six runs with small stores took longer in all. [Later pairs](cores-for-a-gigabyte.md#tight-had-not-regressed) showed no difference.
