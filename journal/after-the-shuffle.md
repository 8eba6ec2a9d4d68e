# After the shuffle: local tasks, few groups and the driver

**The problem.** In [the first `fleet` run](forty-terabytes.md), the history's maps read most segments from other nodes and shuffled 65 GB for a result of 12 MB.
The rows then came from 400,384 tasks at 700 a second, with the driver at 0.8 of a core. The machines stood idle for about 36 s at the start and between stages.

## One task reads what one task stored

Stored rows had a partition for each block, and tasks took runs of those by count. A run spanned several reducer tasks, and so several nodes.
Now, from 1,024 tasks of 8 MiB on, a partition is one task's whole output. Its reader makes the refs. At 40 TB that gives 34,000 row tasks for over a million.

We considered batches of the small tasks. They would save calls, but not the driver's records, and [no segment could be freed](room.md) before the epoch's end.
The price is a larger window: up to 256 partitions of about 200 MB, and at most a twentieth of the rows, or half as many partitions as workers. Its first rows come a task's length later, about 2 s.

On 21 GB and four nodes, 297 of 299 history maps were local. So were 64 of 67 tasks of `materialize()`, and 252 of 299 row tasks beside two members.
Two things in the gang's demand worked against that. It reached only 8,192 partitions ahead, so each window's tasks would have met fresh executors on random nodes. It now reaches further for large partitions.
And the tasks of nodes that the gang fills waited behind all others. They now go in their turn.

## Few groups

Each task of the history has nearly all 306,000 groups, so perfect combining within a task still leaves the groups times the tasks.

| Option | Verdict |
|---|---|
| Combine whatever lies on a node | A sum of floats would depend on placement |
| Tasks that read 16 reducers' outputs | Too few for 4,800 slots, and any that lie apart are read whole over the network |
| **Store each task's groups, and merge fixed runs of 16 and then of 8** | Chosen. Only groups cross the network, and many are local |

One task first merges 16 distant blocks. If that leaves over three quarters of their rows, the aggregate is shuffled as before. A level that does not halve the rows is the last.
At 40 TB the levels have 34,000, 2,125, 266, 34 and 5 tasks, and the shuffle gets 60 MB. In the model below, the levels after the first take 4 s together, and about a third of the second's reads are remote.
An aggregate straight from files or from a function is shuffled as before, since it cannot be sampled.

## The driver

`benchmarks/scale/driver.py` lists 152,192 real files and runs the real planner and engine against made-up executors, on a clock of the driver's CPU time.
It charges 0.4 ms for a call and 3 ms for starting an executor. **Those two and the tasks' times are assumptions.** It has no network, no gang and no check of input digests.
Each figure is one run on an overloaded host. "Before" has the changes above, but none of those below.

| 40 TB, seconds | 1,200 slots, before | After | 4,800 slots, before | After |
|---|---|---|---|---|
| To the first scan task | 20.7 | 12.1 | 31.5 | 23.3 |
| The scan (the slots need 94 and 24) | 97 | 96 | 84 | 37 |
| From the reducers to the history's maps | 5.4 | 0.8 | 16.1 | 0.8 |
| All rows (the slots need 257 and 64) | 301 | 284 | 248 | 149 |
| The driver's CPU | 197 | 148 | 241 | 135 |
| Executors started | 2,174 | 1,200 | 13,472 | 4,800 |
| The driver's peak, GB | 1.7 | 1.3 | 1.8 | 1.4 |

We did not run each change alone. The rows of the table separate them only roughly.

- **Long splits** shorten the start. From 2.7 TB of text, a split is as long as a task, so there are 152,000 for 913,000. We nearly read those whole, but local read-ahead moves on only between pieces. So the executor cuts them again.
- **The cycle collector** took over 20 s in all, in pauses of up to 1.7 s. It now passes over listings and plans as they are made, and takes 11 to 14 s.
- **Running summaries** of a stage's digest, schemas and sizes replace five passes over a million parts between stages.
- **Batches** grow with the executors, to about 400 calls a second, which shortens the scan. Ticks grow rarer likewise.
- **Executors outlast a stage's tail** for up to 30 s in a large cluster, and so keep their connections.

The row service took 0.51 of a core for 120 million rows a second with one block in a partition, and takes 0.26 with 35, since its answers are fuller (`benchmarks/scale/row_service.py`).
A larger cache of blocks changed nothing, so it stayed as it was.

**Still open.** With 4,800 slots and input in memory, the driver still sets the pace. A bucket's two stages are seldom batched, and take 43 s for 22. The input is listed twice, 3 s each.
From cold storage at an assumed 100 MB/s a machine, the scan alone takes over 20 minutes, so those seconds matter little there.

**Not done: the digests in the reply.** An executor asks the driver whether it read the right bytes before it writes the receipts by which a successor adopts its outputs.
With the digests in the reply, the receipts would need a message of their own, or a stale copy's rows could be adopted. Longer batches make that call rarer instead.
