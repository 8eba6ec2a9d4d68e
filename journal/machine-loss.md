# What a gang waits for when a machine is lost

## The problem

A destroyed machine stopped `night` for 14 s. At 40 TB it would be far longer: a stage had at most 10,000 tasks, so one machine's share of the scan
was 33 tasks of 4 GB, each on one core. And replicas spare the restart, but not the machine's rows.

`python -m benchmarks.faults.lost_rows` stops one machine's processes in the second epoch, and prints a timeline. This one is from 12 machines
of 8 cores, 137 GB of logs and 64 workers, in a run that had no second copies.

| Seconds after the fault | |
|---|---|
| 1.6 | The controller declares the node dead |
| 2.1 | The next generation is admitted. Its members wait for rows by 3.1 |
| 3.3 | 205 tasks have read the input again |
| 4.5 | 56 tasks of the shuffle's second pass are done |
| 5.8 | 259 tasks of `map_batches`, and the rows, are done |
| 7.3 | The first step |

So half of the gap is four stages that wait for each other, a quarter is noticing, and a fifth is fetching the first rows.

## Options

| Option | Verdict |
|---|---|
| Go on as soon as the next window's rows exist | It already did. But a window has 256 blocks from all machines, and any one block needs every lost map output |
| Train on other windows first | The order of rows would depend on the fault |
| Split a lost task among many executors | Not built. A task's objects span its splits, so each would need its starting point recorded, and a task would have several holders |
| **Keep tasks small from the start** | A task whose rows are stored reads at most 256 MiB. At 40 TB that is 160,000 tasks, about a minute of the driver's time at 3,000 a second, and a loss is 530 of them. Nothing changes below about 2.5 TB, and it was not run above. Tasks that combine rows stay large, since 16 times as many would each write all their groups |
| **A second copy of the rows** | Nothing is made again. Lineage stays, for rows that lose both copies |
| A second copy of only the next minute's rows | Over an epoch that copies as many bytes, and does so again in each epoch |

Those tasks were small already, and each stage ran as one wave, so more spreading cannot halve that gap. So the second copy is on for every run that reads its rows again on
several machines, and not only with replicas. [It had lost](map-outputs-or-second-copy.md) when it gained 0.6 s on one host.

Two smaller things were in the gap too. Executors that waited for an earlier stage were stopped after a second and started again at once.
And every rank asked for six buffers together, so the first step waited for most of their bytes. A reader now asks for one, and doubles that. Neither was timed alone.

## The copies

- **Nodes pull.** Each takes the oldest block that is on another machine and has no copy, so fast nodes take more, and no placement is needed.
- **A copy is the first thing to leave memory.** It must not displace the rows that a member's node keeps for its next epoch.
- **Readers do not wait for the controller.** Each range names both stores. After 0.4 s of silence a node asks the other, and passes over the first for 10 s.
  A member has about 150 steps of rows read ahead. The first version timed the whole request, with its wait in the node's own queue, which would have
  closed sound connections at every start of a large gang.
- **They are sent evenly, and slowly to a node with members.** At first a node fetched a whole block at once, and rested to average 64 MiB/s. On the 12 machines, steps took
  18 to 33 ms for the 32 s of copying, against 13 to 21 in the run with no copies. A machine was being replaced for part of that time, but the copying probably cost more than a loss. Now the source sends 128 KiB at a time, at 16 MiB/s if the
  receiver has members. At 40 TB, 19 machines in 20 have none. On 48 machines, [single runs](steps.md#with-rows) with and without the paced copies differed by 0.4 ms, which is within their noise.
- **They leave some disk free.** The first rule was a tenth of it. The machines had 22 GB free of 252, so nothing was copied, and nothing said so. That is the run
  of the timeline above. The reserve is now at most the store's size, and the run prints a refusal.
- **The last epoch releases nothing** if an earlier one kept all rows. It used to release them behind the slowest rank, and a restart goes back to a checkpoint.

## Measured

Seconds for which training stood still. All runs of one size ended with the same weights.

| | One copy | With second copies |
|---|---|---|
| Four nodes in network namespaces on a very busy host, 7 GB, in turn with 0.3.0 | 6.1, 5.0, 5.4 | 2.1, 2.6, 2.2 |
| 12 machines, 137 GB, once each, both with the new code | 7.2, and 2.2 in short stalls after | 3.7, and 0.6 after |
| Five nodes on that host and `replicas=2`, once | | 0.5, while a new copy of the lost rank began |

0.3.0's one run on the 12 machines gave no figure. Soon after its restart it waited for slots until its time ran out, and we do not know why.

[Later runs on 48 machines](release-0.4.0.md#second-copies-of-rows-cost-a-fifth) showed that even the paced copies cost a fifth of the step. Only runs with replicas now make them.

## What is still poor

- A loss in the first minutes, before the copies are complete, costs what it did.
- Noticing takes 2 s, which is now most of a plain run's gap. [A shorter limit](suspicion.md) gave false alarms.
- Most of a first epoch's blocks are made on the machines that have no members. On the 12 machines, nodes held from 24 to 549 blocks.
- After a restart, the members' nodes have none of the rows that they had kept.
