# Load is not failure

## The problem

On 300 machines, 0.5.0 had reached no step of an 11.45 TB night after 650 s, with no fault injected. Live nodes were declared dead six times, and 3.4 TB were
read again. Halfway through the shuffle the reducers began to read small pieces from spill files, which cost a daemon ten times the CPU. Then each remedy added load:

1. A reader took 3 s in a store's queue for silence, and its task began again, while the store still served the old request.
2. Two such failures wrote off all of the store's outputs. After that its *readers* were blamed, and lost theirs: about 66 and 87 nodes in two bursts, with no event.
3. Heartbeats shared the store's event loop.
4. A dead node's outputs were made again at once, though it was back in seconds. Tasks waited for whole stages, so one loss stopped every reducer.

Eight scripts reproduce the causes on one host. Trial patches had confirmed each cause, and are among the options below.

## Reads

| Option | Result |
|---|---|
| A timeout of 60 s (trial) | The reads finish, in 36 s. But a dead machine would hold its readers for a minute |
| A slot for each read, from its request to its last byte | Not built. A reducer asks eight stores ahead and drains them in order, so two reducers could each hold a slot that the other waits for |
| **Short turns, of which none is held while bytes are sent** | 64 readers finish in 15 s. With 0.5.0, none had after 100 s |

A store has two lanes (`node/store/lanes.py`). Work in memory takes turns of 2 ms, one for each turn of the loop, and work on disk turns of 50 ms. The oldest read goes first.
Up to 64 pieces in memory skip the queue, so a gang's reads cost what they did. Turns end by time and not by count, so that
"no turn has ended in 10 s" means that one piece hangs, however slow the disk is.

A store can stall after its reply too, so the bytes now come in runs, each after its length, and an empty run means "queued".

A read that does meet silence is asked again, alone. The executor asks the driver first, since only that knows whether the node is dead. Retrying without
asking would hold every slot for another 3 s after a real loss. The price is one connection to the driver for each executor that has met trouble.

## The sign of life

| Option | Result |
|---|---|
| One request in each turn of the loop (trial) | No deaths, but slow. It covers only one source of long turns |
| A process of its own | Not built. It costs about 16 MB for each of 1,000 logical nodes, and must still be told whether the daemon works |
| A state "suspect" before death | Not built. A real death would be acted on later than today |
| **A thread that speaks only while the loop is late and is using CPU** | A loop that computes for 6 s keeps its node and its gang |

The thread must not vouch whenever a heartbeat is missing: a node whose link to the leader is broken would then stay alive, and take no orders. So it first times
one turn of the loop. It reads the loop's CPU clock, so a blocked loop is found after 2 s, as before. One that spins is found after 12 s. The thread renews the
warden's lease too if the leader answers that the node counts as alive, or the warden would end its members. A C call that keeps Python's lock for 2 s would still silence it.

## Absent nodes

Outputs are waited for during 4 s after a death (`data/scheduler/absences.py`). The trial held back all tasks for 5 s, which would slow every real loss. So:

- A refused connection shows that the store's process is gone, and ends the wait at once.
- Nothing waits while a gang reads rows. It has only what it needs next made again, and the rest returns with the node.
- After one node has stayed away, none is waited for until a minute has passed without another. Otherwise a machine lost every 10 s would cost 40% of a stage's time.

A machine that falls silent for good during preprocessing can therefore cost up to 4 s more than it did. We thought of waiting only as long as remaking would take,
but the driver does not know that time: a lost output's lineage may reach back to the scan.
On 48 nodes, the nightly job's rows took 9.3 s with a node silent for good, and 6.1 s with 0.5.0 (one run each). Idle executors could make the outputs again during the wait, but that was not built:
when the wait matters nearly all are idle, so a node that returns would save nothing, and each false death would again add load.

A task now names the run of a shuffle's tasks that it reads (`Span`). A location table keeps the places of lost outputs, and serves until one in the task's run has moved.
Otherwise each output that was made again would have every node load a new table. In a shuffle of one pass, each reducer does need every map.

## Blame

`runtime/nodes/health.py` has one record for each shunned node, with its cause and whether its outputs can be read. The trial that never shunned redid nothing,
but a link that stays cut would then stop the job. So before anyone is blamed, the driver reads the store itself. A reader that is blamed keeps its outputs.
A hard cap could leave a job stuck behind more sick nodes than the cap, so beyond it one more is shunned every 10 s, and repeats last longer.
That did not get past [a split network](bugs/split-network-outlasted-the-cap.md), so the cap is lifted after a minute without progress.

## The causes of the load

| Cause | Change | 0.5.0 | Now |
|---|---|---|---|
| One node serves a shuffle's table | The broadcast tree, with 8 children | 23 of 23 nodes fetch from one | 8 |
| 128 idle sockets for 160 stores | 2,048 | 70 redials a read | 0 |
| Eviction ignores where victims lie, and each piece served searches again | Only neighbours that make a hole are spilled | 7 times the loop's CPU | 1.1 |
| Spilled pieces | See below | 15 times the daemon's CPU | 2.0 to 2.5 |

We guessed that the system calls made spilled pieces dear, and cached the indexes, which halves them. With four threads a piece still took 144 µs, against 179 for 0.5.0.
The cost was the fight for Python's lock: with one thread it took 29 to 33 µs, against 14 to 17 from memory. A busy host had hidden this, with 67 µs before the cache.
So the lane has one thread, and four while turns read blocks and mostly wait. That left no need for a native call. From a cold disk, 32 reads of 300 objects took
2.0, 1.9 and 2.2 s, and 2.2, 1.6 and 2.4 s with 0.5.0.

## Measurements

All are from one 32-core host, which other work kept at a load of 20 to 60, without TLS. Figures for 0.5.0 in the table above and this one are from an earlier study of the collapse (by a model), but for spilled pieces.

| Script | 0.5.0 | Now |
|---|---|---|
| 64 reducers ask one store for 16,000 pieces each | 2 deaths | None |
| One store stalls twice for 4.5 s | 115 of 128 maps made again | 0 |
| A node is paused for 3 s | 17 maps made again | 0 |

| The small nightly job, three times each in turn | 0.5.0 | Now |
|---|---|---|
| Stages, s | 0.51, 1.13, 1.28 | 0.51, 1.26, 0.72 |
| From a pause of a machine to the next step, s | 4.88, 4.78, 4.78 | 4.69, 4.94, 4.95 |

A spilling shuffle of 10,000 maps, on 3 nodes of 32 slots and with no fault, took 31 s and made nothing again. With 0.5.0 it took 46 s, a live node was declared dead, and 221 maps
were made again. That is one run of each. A first try with two passes overloaded neither: both took 7 s.

`tests/simulation/overload.py` drives the scheduler, the queues and the record of health through bursts. Its readers and its driver are models of the real ones.

## An independent check

A model that had not written this ran the nightly job on 2 GB of logs, on 64 nodes of 3 slots with 16 MB stores. The host was at a load of 60 to 90. Every run ended with the same bits.
The clean runs are 13 to 16% slower than with 0.5.0. They have the release's other changes too, and the cause was not looked for.

| Seconds until the rows are ready | 0.5.0 | Now |
|---|---|---|
| Clean, three times each in turn | 6.2, 5.0, 4.2 | 7.0, 5.8, 4.7 |
| One node killed, and one paused for 3 s | 8.1 | 7.3 |
| One node silent for good | 7.7 | 11.3 |

It also ran 244 joins, sorts and other shuffles, many with two passes, while 5,451 outputs were taken away or 26 nodes were wiped or paused. Each gave the clean run's rows, in their order.

## The whole job on a quiet host

An independent check (a model) saw preprocessing 13 to 16% slower than 0.5.0's on 64 nodes of a loaded host. That size has not been timed on a quiet one.
The `host` size with 10 epochs has, at e94e431c, with all of the new contracts. The releases took turns on 32 idle cores, and every run ended with the same weights.

| Seconds | 0.5.0 | e94e431c |
|---|---|---|
| First step | 3.79, 3.29, 3.29 | 3.73, 3.28, 3.26 |
| Clean | 29.7, 23.6, 25.3 | 30.9, 25.4, 24.6 |
| With a node killed | 32.2, 25.3, 26.2 | 31.1, 30.1, 25.9 |
| Recovery gap | 0.75, 0.66, 0.72 | 0.79, 0.73, 0.74 |
