# Turning from a quiet node before any verdict

## The problem

Under [churn](storm.md), a loss was unknown for 3.5 s of every 5. Readers waited for a holder although its outputs had second copies, and its tasks were not run elsewhere.
A study (by a model) counted 5 tasks made again in 55 losses. The time went into waiting. The verdict cannot come sooner, since it ends leases and restarts gangs.

## Who notices

| Option | Verdict |
|---|---|
| The program probes every node | Not built. It takes 1,200 calls a second at 300 nodes, from a process that already uses most of a core |
| Each reader turns to the second copy by itself, as a gang's do | Not built. Nobody reads a running task, and a shuffle with no copies gains nothing |
| **The leader says which heartbeats are late** | No new traffic. The news came 0.3 to 1.1 s after the fault, 2.8 s before the verdict |

A node is *quiet* after 1 s, or later if a live node has lately been that late. A busy node's [pulse](load-is-not-failure.md) counts. If most nodes are late, none is quiet.
In four storms at loads of 30 to 115, with 145 losses, there were 142 notices. A clean run at a load of about 70 had none, and ran no task twice.

## What is done about it

A false alarm must cost next to nothing, so the first step gives nothing up. Second copies stand in, the node's tasks get backups under [the rule for races](bugs/slow-copy-spoilt-a-file.md), and it gets no new ones. All of that is undone when it is heard.
Only if another node has stayed away in the last minute is it shunned as well, within the cap on shunned nodes. Its other outputs are then made again at once.

Readers that already wait for the node hold every slot, so they must be released.

| Option | Verdict |
|---|---|
| Stop their executors | Not built. On 300 machines, dialling all stores again takes 14 s |
| Readers ask the program after a short silence | Not built. Under load 1,300 executors would ask 5,000 times a second |
| **The program tells each node which stages have left that store, and readers ask their own node** | Nothing is sent in a clean run. It also ends a gang's reads, copies and fetches of tables |

Nodes at first remembered that for 3 s. Two storms then had a gang stand still for 5 s at the same loss, with no restart. We think that its reader held a place whose first and second copies were on two nodes lost 10 s apart, and waited 3 s for each.
They now remember for a minute, or until the node is back. The two storms since had no such stall.

Three more waits showed only in timelines: for a node that was storing a table, for its sums of buckets, and for its list of outputs when a stage is added. The last cost 3.4 s at a time.

## Running long tasks twice

A stage ends with its slowest task, and a loss has a map of 7 s begin again. So while machines keep being lost, idle slots run a second attempt at once. [The simulator](stashes.md) shows a gain only in the worst runs, and a loss without early notice.
It never happened in the first storm, since [reading ahead counted as writing](bugs/reading-ahead-counted-as-writing.md).

The same is done for a repair that a gang needs. [At 40 TB](where-the-time-goes.md) that took 17 s in five stages, each of which waited for a task of two to four times the median.
Drawing from those tasks' times gives 16.0 s with one attempt and 11.5 s with two. That takes the attempts to be independent, which readers of one slow store are not. It has not run on real machines.

## Copies that nothing needs

A stage is no longer copied once all that is made from it has two copies, and short stores drop its second copies. With a loss every 10 s, the stages before the rows had 790 copies before, and 406 after, none of them during training.

A join of 16 million clicks, a third of them on one key, gave 732 MB of rows to a gang, on four nodes with 64 MB stores. With copies forced on, the peak was 1.64 times the rows at 48555ec5 and 1.30 now, falling to 1.11. A clean run took 0.84.
Each is one run. These rows compress well. A join whose rows do not will still hold its shuffled inputs, the scattered rows and the blocks, as `benchmarks/faults/room.py` shows. With 0.5 GB on four nodes of 48 MB, its peak was 1.55 times the rows for one epoch and 2.38 for two, or 2.61 and 3.46 with copies.
**The targets of 1.5 and 2.5 are missed.** The join's inputs are 0.55 and the scatter 1.0, and without either one lost machine has all input read again. Rows that are kept for later epochs add 1.0, and [only where there is room](room.md).

## A clean run

`benchmarks.scale.shuffle --gb 1` ran on 4a3abc2c, which has stashes too, and on the commit before f79f33bd. The load was 110 to 150, and nothing was made twice.
In turn, the new build was slower each time: 12.3, 11.0 and 13.3 s against 11.2, 9.0 and 11.1. So they also ran side by side, five times, under the same load.
That gave 70.2 s in all against 69.6. The executors' CPU was 0.7% higher, the nodes' 3% and the program's 5%. A quiet host has yet to decide it.

## The storm

Each is one run with `--seconds 90`, on a host that others loaded, so the paces are rough. The rows differ in more than this work: 48555ec5 had no stable node, and it and the run with notice alone had cold nodes. The random losses took a member in some runs and not in others. Every run ended with its build's clean bits, and lost no saved step.

| | Load | First step, s | All, s | Restarts | Pace |
|---|---|---|---|---|---|
| 48555ec5, clean | 23 | 36 | 115 | | |
| 48555ec5, a loss every 10 s | 46 | 58 | 180 | 4 | 64% |
| Clean | 70 | 43 | 128 | | |
| Every 10 s, with early notice alone | 33 | 63 | 158 | 1 | |
| Every 10 s, with all of the above but the longer memory | 79 | 52 | 200 | 4 | 64% |
| Every 5 s, with all, and the gang's early start | 58 | 54 | 148 | 1 | 86% |
| Every 5 s, with replicas | 200 | 111 | 435 | 5 | Of no use at that load |
