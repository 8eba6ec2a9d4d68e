# The last runs of 0.4.0, and what they changed

48 shared machines, 1 TB, 256 workers of 2,048 rows and two epochs, with `OPENBLAS_CORETYPE` unset. The runs are in order, within 36 minutes. Every run that ended was checked.
"Overall" is the training time over the steps.

| Code | Form | First step, s | Overall, ms | Median | p99 | Longest | Whole job, s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | | 65.1 | 13.8 | 12.1 | 30 | 206 | 172 |
| cde90f3 | Plain | 43.3 | 16.8 | 12.9 | 57 | 801 | 173 |
| Copying switched on and off, one epoch | Pieces | 43.7 | 15.3 | | 49 | 1,622 | 103 |
| Early writeback, one epoch | Pieces | 44.4 | 13.6 | 10.9 | 43 | 986 | 97 |
| Early writeback (7aba9a2) | Pieces | 41.3 | 17.2 | 12.2 | 69 | 959 | 175 |
| The same, stopped after 4,320 steps | Plain | | About 20 | | | | |
| 0.3.0 | | 68.0 | 14.0 | 11.8 | 24 | 1,535 | 176 |
| No second copies of rows (250a8e4) | Pieces | 41.5 | 14.1 | 11.3 | 38 | 1,881 | 150 |
| The same | Plain | 37.9 | 13.8 | 11.3 | 43 | 869 | 145 |
| The same, and a machine is destroyed | Pieces | 37.2 | 17.6 | 11.2 | 53 | 2,184 | 174 |
| Likewise | Plain | 37.8 | 16.0 | 11.2 | 33 | 924 | 162 |
| 0.3.0, likewise | | 59.4 | 16.8 | 12.2 | 36 | 591 | 189 |

In the last three rows, the median, p99 and longest are of the steps after the restart, and the cluster had 47, 46 and 44 nodes at the start. Another machine was lost
early in the last run, for a reason that we do not know. The nodes of 0.4.0, which were idle, were restarted during the second run of 0.3.0.

## Second copies of rows cost a fifth

The first pair showed the new code 22% slower than 0.3.0, with the same median. For about 100 s it had a step of 0.3 to 1 s every few seconds, and then ran at 11 ms.
A day earlier aac2f06 had taken 16.8 ms too, and we had no run of 0.3.0 beside it.

| Guess | Test | Outcome |
|---|---|---|
| Second copies, or the rows that nodes keep | On 8 machines, each was switched on and off every 2 or 4 s within one run | Both on, 11.8 ms; no second copies, 12.0; no keeping, 11.9; neither, 11.3. **That cleared them wrongly:** a rare stall of one machine shows only in a large gang |
| The same, on 48 machines, also with a cap on each source | One epoch | Void. A run of one epoch makes no second copies |
| The kernel's writeback. Disks wrote up to 2.2 GB in 2 s, with either release | `sync_file_range` after each of a node's spills | One epoch took 13.6 ms, and we committed it. That run was void too, since it spilled nothing. With two epochs it gained nothing, and it is reverted |
| Machines stand still | A process on each slept 5 ms at a time, for 22 s of a slow spell | None was ever 80 ms late. But there were 39 TCP timeouts, on 11 machines |
| **Second copies** | They were left out | **13.8 and 14.1 ms, against 16.8 and 17.2** |

We infer that copying overflows the tunnels' queues: 15 spare machines each fetch 64 MiB/s, from sources that also send gradients. That was not shown, and a cap at the source is untested.

The copies cost about 24 s of this job, or 16 minutes at 40 TB. They [saved 5 s](machine-loss.md#measured) for each lost machine. So only runs with replicas now make them, where they prevent a pause.
The price is the target of halving the pause at a loss: it is 8.7 and 9.4 s, against 0.3.0's 10.0.

## What is left in a step

The median is 4 to 7% under 0.3.0's, and the mean is level. The difference is still a tail: some ten stalls of 0.5 to 2 s in a run, which cost over 1 ms a step. We did not trace them.
The last 2,000 steps of a run mostly took 9 to 12 ms.

| No rows, one turn each | Mean | Median | p99 |
|---|---|---|---|
| Pieces, straight after a whole run | 13.3 | 8.8 | 162 |
| Plain | 11.0 | 10.4 | 18 |
| 0.3.0 | 11.7 | 10.6 | 22 |
| MPICH | 23.0 | 21.3 | 41 |
| `tails.py`, 32 machines with pieces | 8.7 | 8.3 | 15 |

By medians, pieces are 2.4 times as fast as MPICH and within 6% of the prototype. By means they are 1.7 times as fast. On 8 machines too, the turn straight after a whole run had a p99 of 68 ms,
and later ones 13 to 16. There, a snapshot took 13 to 42 ms about every 2 s, which is 1% of the time.

## The first step

From the timeline of 7aba9a2, whose preprocessing is the release's.

| Until, s | Stage | Machines idle, for most of it |
|---|---|---|
| 13.1 | Start and scan | |
| 20.8 | Second pass | 33%, with 248 MB/s on each link |
| 25.7 | Pairing stops | 20% |
| 30.1 | The aggregate | 20 to 96% |
| 38.1 | The last stage, as a [head start](first-step.md#the-last-stage-and-the-first-epoch) | 30%, and the driver uses 0.86 of a core |
| 41.3 | Starting the gang | 90% |

That is 1.6 times as soon as 0.3.0, where the target was 2.5. Without the head start it would be about twice.

## Not measured on the release

A third round, three epochs, and `night` with replicas. Nor 64 workers, the 4 MB gradient, the `machines` size, S3 and cold disks, a fifth of the rows, slow cores or slow machines.
Earlier commits gave these, beyond [the earlier entry](steps.md):

| | Commit | |
|---|---|---|
| 64 plain workers on 48 machines | aac2f06 | 22.5 ms against 0.3.0's 23.0, so the earlier loss of a third did not recur |
| A fifth of the rows, 12 machines | ab0bb96 | 11.0 and 10.5 ms, against 7.8 and 9.75 with no rows |
| 4 MB | aac2f06, 246e466 | [In the entry on relays](relays.md#hubs-on-spare-machines) |

## The figures that its manual gave

### A terabyte on 48 machines

536 hard-linked copies of 1.9 GB make 1.0 TB of logs, and 2.0 billion rows of 154 GB. Every run had each row once in each epoch, and all runs of one form ended with the same weights.
A step is the training time over the steps, pauses included.

```sh
python examples/nightly/generate.py DATA --gb 2.15 --seed 23          # on every machine
python benchmarks/programs/link_copies.py DATA 536 --reference        # likewise
python benchmarks/programs/nightly_job.py DATA --copies 536 --workers 256 --batch 2048 --epochs 2 --pieces
```

The plain form leaves out `--pieces`. The releases took turns, and the plain form ended with 0.3.0's weights.

| | Runs | First step, s | Step, ms | Median, ms | p99, ms | Whole job, s |
|---|---|---|---|---|---|---|
| 0.3.0 | 2 | 65, 68 | 13.8, 14.0 | 12.1, 11.8 | 30, 24 | 172, 176 |
| Plain | 1 | 38 | 13.8 | 11.3 | 43 | 145 |
| With `map_reduce` | 1 | 41 | 14.1 | 11.3 | 38 | 150 |

In one more run of each, a machine with members and rows was destroyed about halfway. Each ended with its clean run's weights.

| | First step, s | Training stood still, s | Steps repeated | Step, with all that, ms | Whole job, s |
|---|---|---|---|---|---|
| 0.3.0 | 59 | 10.0 | About 700 | 16.8 | 189 |
| Plain | 38 | 8.7 | About 700 | 16.0 | 162 |
| With `map_reduce` | 37 | 9.4 | About 1,200 | 17.6 | 174 |

### The step with no rows

```sh
python -m benchmarks.training.turns workers=256 workers=256,pieces
```

| One turn each, on 256 workers | Mean, ms | Median, ms | p99, ms |
|---|---|---|---|
| MPICH 5.0 (`benchmarks/peers/mpi_step.py`) | 23.0 | 21.3 | 41 |
| 0.3.0 | 11.7 | 10.6 | 22 |
| `all_reduce` | 11.0 | 10.4 | 18 |
| `map_reduce` | 13.3 | 8.8 | 162 |

### Harder sizes

These are of commits shortly before the release, with one or two runs each.

| Case | Commit | Step, ms |
|---|---|---|
| 64 workers, no rows | aac2f06 | 22.5 |
| A 4 MB gradient, 256 workers, no rows | aac2f06 | 59, with a p99 of 111. 0.3.0 took 51 |
| 12 machines and 64 workers, whose nodes keep a fifth of the rows | ab0bb96 | 10.5 to 11.0, against 7.8 to 9.8 with no rows |

### Reading the logs

This and the next section were measured [before release 0.4.0](steps.md).
`benchmarks/preprocessing/scan.py` scanned 7.5 GB. From four SeaweedFS servers, seven machines took 1.25 and 1.39 times as long as plain downloading.
From its cold disk, one machine took 0.9 to 1.3 times as long as the slower of plain reading and parsing from memory.

### Faults

| Fault | What happened |
|---|---|
| A machine becomes four times slower, with no rows | It was replaced after 4 s. The longest step took 114 ms |
| The same, with replicas | The pace did not change |
| A machine is destroyed, with replicas and no rows | No restart. The longest step took 1.1 s |
