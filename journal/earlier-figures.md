# Figures of earlier releases, and what they taught

The manual keeps one current table for each subject. These are the runs that it held earlier, and that say
something which a single table cannot.

- A ratio to a peer belongs to one machine on one day. The same code was 3.9 times as fast as Ray on one virtual machine and 2.5
  times on another, because the cost of gloo's all-reduce differed.
- Whole runs differ by a tenth or more. Even 28 alternating pairs left an interval of 2% each way, so a few runs cannot show a
  change of a few percent.
- The figures from real machines left out the one slow machine. That flattered them, since a gang moves at its slowest member's
  pace. It led to [placement](placement.md) by measurement, and to [moves](moving.md).

## One host, 0.1.0

At commit `ae0e67d`, on a busy host, the nightly job took 49 s, against 47 s for the MPI script, 168 s for Spark and 206 s for Ray.
A step took 1.1 to 1.4 ms, against about 0.85 ms on a quiet host. Spark and Ray spent over 60% of their time in all-reduces over
gloo. On another day Spark took 74 to 92 s, Ray 88 to 135 s and the MPI script 28 to 47 s.

Making the batches took 4.9% of training, and 6.4% in the MPI script. `rough` took 1.22 times two clean runs, and its pause cost 3.7 s,
against a target of 3.5 s. [`one-host-0.1.0.jsonl`](../benchmarks/results/one-host-0.1.0.jsonl) has the runs.

### On a second machine

One round at commit `d4aa814`, on another virtual machine of the same kind, with logs that gave 8% more steps.
[`second-host.jsonl`](../benchmarks/results/second-host.jsonl) has the runs.

| MPI script | Drumline | With a machine killed | Spark | Ray |
|---|---|---|---|---|
| 58.0 s | 56.5 s | 56.7 s, next step after 0.99 s | 124 s | 142 s |

That is **2.2x Spark and 2.5x Ray, short of both targets**, and the MPI script fell short of them too. The peers spent 61 and 70 s
in all-reduces here, against over 100 s above, so the lead depends on what gloo costs on the machine. Of Drumline's step, 41% was in
the all-reduce, which includes waiting for the slowest core, and 4% in making batches.

### All-reduce and tasks beside the peers

The table gives milliseconds for a float32 sum, from three rounds, with the worst round's median in brackets. 64 ranks share the 32 cores.

| Ranks | Size | Drumline | p99 | MPICH over TCP | p99 | gloo | p99 |
|---|---|---|---|---|---|---|---|
| 16 | 42 KB | 0.175 (0.191) | 0.442 | 0.405 (0.418) | 0.823 | 15 (16.1) | 28.7 |
| 16 | 1 MB | 1.72 (1.8) | 2.65 | 2.28 (2.29) | 2.98 | 25.7 (25.9) | 34.9 |
| 16 | 16 MB | 32.9 (35.9) | 36.1 | 47.3 (48.9) | 52.6 | 46.2 (49.7) | 52.1 |
| 11 | 42 KB | 0.15 (0.188) | 0.352 | 0.352 (0.368) | 0.546 | 8.23 (9.02) | 18.4 |
| 11 | 1 MB | 2.04 (2.1) | 2.61 | 2.48 (2.64) | 3.9 | 11.3 (12.1) | 20.9 |
| 11 | 16 MB | 32.1 (35.1) | 36.1 | 47.8 (50.9) | 55.1 | 35.4 (36) | 40.3 |
| 64 | 42 KB | 1.98 (3.39) | 4.2 | 3.34 (3.97) | 7.63 | not run | |
| 64 | 1 MB | 9.08 (9.75) | 15 | 10.5 (11.2) | 19.7 | not run | |
| 64 | 16 MB | 139 (142) | 150 | 169 (175) | 205 | not run | |

With 16 ranks that is 2.3 times MPICH's speed at 42 KB (2.1 in the worst round), and 1.3 and 1.4 times the better peer's at 1 MB and 16 MB.

Tasks ran at 8.4 times Ray's rate one at a time and 9.3 times in bulk, and actor calls at 3.9 and 17 times. The worst rounds gave 7.5, 9.0, 3.2 and 14.

## Version 0.2.0 beside the first release

Release 0.2.0 changed how rows are read, for the sake of real networks.
To see what that costs on one host, `benchmarks/jobs/nightly.py` ran in turn with the first release (`61143ea`) and the new code,
on virtual machines of the same kind that ran nothing else. In each row, every run ended with the same bits.

Times are medians, with the range in brackets. A ratio is new over old: the geometric mean of the pairs, with its 95% interval.

| Size | Epochs | Commit | Pairs | `61143ea`, s | New, s | Whole run | Mean step | First step |
|---|---|---|---|---|---|---|---|---|
| `host` | 8 | `8ddbfd7` | 5 | 23.9 (22.9-25.7) | 23.2 (22.7-25.9) | 0.99 (0.90-1.08) | 0.98 (0.89-1.07) | 1.04 (0.95-1.15) |
| `host` | 8 | `428cf93` | 5 | 22.3 (21.4-23.4) | 22.9 (21.6-24.8) | 1.02 (0.92-1.13) | 1.02 (0.90-1.16) | 1.01 (0.97-1.05) |
| `tight` | 6 | `8ddbfd7` | 15 | 19.3 (15.5-21.8) | 20.6 (17.1-22.1) | 1.04 (0.99-1.08) | 1.05 (0.99-1.10) | 1.00 (0.96-1.04) |
| `tight` | 3 | `3114938` | 28 | 13.4 (11.5-17.3) | 13.5 (11.9-17.4) | 1.01 (0.99-1.03) | 1.00 (0.98-1.03) | 1.02 (0.99-1.05) |

No difference is larger than the noise, but a loss of a few percent is not ruled out.

## One host during 0.3.0

Commit 2559dd3 ran in turn with 0.2.0 and the MPI script, on logs that gave 16.0 M rows.
[`one-host-2559dd3.jsonl`](../benchmarks/results/one-host-2559dd3.jsonl) has the runs.

| | 2559dd3 | 0.2.0 | MPI script |
|---|---|---|---|
| `host`, s | 48.6, 50.8, 51.0 | 55.5, 52.7, 50.7 | 48.4, 45.9 |
| With a slow machine, s | 53.1, 56.3, 64.4 | | |
| Preprocessing, s | 2.70, 2.61, 2.66 | 3.31, 3.18, 3.08 | 3.00, 3.06 |
| `tight`, 6 epochs, s | 18.2, 17.9, 17.3 | 17.1, 19.0, 17.9 | |
| `rough`, 6 epochs, s | 37.7 | 37.3 | |
| All-reduce of 42 KB, 1 MB and 16 MB, ms | 0.161, 1.58, 30.3 | 0.157, 1.85, 32.1 | |
| Tasks a second, one at a time and in bulk | 2,440 and 52,600 | 2,410 and 45,500 | |
| Actor calls a second, the same | 2,900 and 52,200 | 2,790 and 49,800 | |

`tight` took 0.96 times as long as `host` at 6 epochs, against a target of 1.25. The gang with a slow machine was back at its pace after 7.2 s,
and 11.0 s at worst. In that worst run the step already took 1.38 ms before the fault.

The job took 1.08 times the MPI script's time here, and 1.01 times at beafbb8, where single rounds went from 0.96 to 1.37. Alternating runs of a
minute each does not cancel a drift that is as quick as the runs.

### Before and after the refactoring

Commits 2be1250 and beafbb8 ran in turn for three rounds, to check that the refactoring between them cost at most 3%. The runs do not show that.
[`one-host.jsonl`](../benchmarks/results/one-host.jsonl) has them.

| | 2be1250 | beafbb8 | Ratio of medians |
|---|---|---|---|
| All-reduce of 42 KB, ms | 0.177, 0.183, 0.175 | 0.187, 0.183, 0.174 | 1.04 |
| 1 MB | 1.85, 1.88, 1.82 | 1.78, 1.80, 1.90 | 0.97 |
| 16 MB | 33.9, 32.6, 31.2 | 33.4, 39.7, 34.9 | 1.07 |
| Tasks a second, one at a time | 2,570, 2,660, 2,510 | 2,260, 2,350, 2,310 | **0.90** |
| 2,000 at once | 59,000, 65,700, 64,800 | 44,000, 57,800, 51,600 | **0.80** |
| Actor calls a second, one at a time | 2,790, 3,310, 2,740 | 2,670, 2,580, 2,970 | 0.96 |
| 2,000 at once | 61,900, 69,300, 50,400 | 49,200, 61,200, 53,200 | 0.86 |

Only the two rows of tasks were worse in every round, and their cause was not found. On a cluster of two nodes the driver used less CPU for
a task than before, 13 µs against 15 in bulk, and its main thread made the same 19 function calls.
Four more runs on a host with other work settled nothing: the bulk rate of 2be1250 alone went from 47,000 to 91,000.

## Real machines, 0.2.0

The nightly job ran on 14.5 GB with 64 workers, on 32 virtual machines of 4 cores, without encryption. In the runs of 356ceb8 the program
shared a node's machine. A 33rd machine was left out. While it was in, row delivery fell by 10 to 45%.

| | Whole job | First step | Median step | p99 step |
|---|---|---|---|---|
| Clean (e83bf9c, 356ceb8) | **103, 115 s** | 4.3, 4.1 s | 5.2, 5.8 ms | 11, 13 ms |
| With a machine destroyed halfway (e83bf9c) | **106 s** | 4.3 s | 5.4 ms | 12 ms |
| Clean, from 90365a8 to cae1d78 | 106, 130, 120 s | 4.2 to 4.6 s | 5.3 to 6.5 ms | 12 to 15 ms |
| Version 0.1.0, in turn with those three | 108, 140, 109 s | 4.0 to 4.4 s | 5.1 to 6.7 ms | 19 to 26 ms |
| The `baseline` tag, just after the run of 130 s | 218 s | 5.9 s | 11.3 ms | 27 ms |
| Tuned Ray, just before the run of 120 s | 360 s | 35 s | 18 ms (mean) | |

Preprocessing on 32 machines was 84% as efficient as on 8, which took 2.71 s. Twenty minutes earlier the same 8 took 2.50 s, against which 32 would score 77%. On other machines and code from before 0.1.0,
a node with an empty cache and a disk of 5 MB/s took 8 machines from 3.00 s to 3.11.

Rows reached the workers at these rates, against a target of 75 MB/s.

| | Runs | MB/s to each worker |
|---|---|---|
| 64 workers, from 90365a8 to 356ceb8 | 14 | **Mean 74,** from 68 to 79. Six runs reached 75 |
| Version 0.1.0, in turn with three of those | 3 | 51, 58, 61, against 73, 71, 78 |
| 62 workers on 31 machines, in a slower spell | 8 | 63 to 69 |

## 1,000 nodes, 0.2.0

On 24 shared cores (cae1d78), gangs of 64 and 256 took 90 and 92 s, and 97 and 108 s with 30 nodes killed. On all 32 cores (356ceb8), the
same four runs took 74, 88, 84 and 99 s. Both series had equal bits and no false death.

## Sizing

The estimate for 0.2.0 added arithmetic and exchange, measured apart, to 20 to 23 ms a step, or 17 to 19 hours for 40 TB. The one whole
step of that kind that had been timed, before 0.1.0, took 36 ms, which would be 30 hours.

## The long checks, 0.2.0

On commit 4a5d678, on 24 cores of a host that had other work, each ran once and found no breach:

| Check | What it met | Time |
|---|---|---|
| Random faults, with `--jobs 14` | 200 runs, 741 faults and 502 generations. The longest stall was 27 s, and the next under 15 s | 662 s |
| The same, on 356ceb8 with `--jobs 18` | 200 runs and 498 generations. The longest stall was 17 s | 594 s |
| Simulator, with `--processes 12` | 100,000 seeds | 111 s |
| Independent check | 82 faults of 19 kinds and 24 killed programs; 70 runs, 85 restarts and 190 merged shuffles | 649 s |
| The same, on 356ceb8 | 86 faults and 26 killed programs; 70 runs, 92 restarts and 204 merged shuffles | 600 s of faults |

## One host, 0.3.0 against its targets

Commit beafbb8 ran in turn with 0.2.0 (1386a5a), which runs `benchmarks/nightly.py` in a checkout of its own. At the `host` size they took
61.6, 59.9 and 59.2 s against 62.7, 51.5 and 61.2 s, and the first step came after 3.3 s against 4.1 s. The MPI script took 44 s in one round and 61 s in the next.

| What | Target | Measured | Worst round | Met |
|---|---|---|---|---|
| Time over 0.2.0's | 1x | 0.98x | 1.16x | In two rounds of three |
| Time over the MPI script's | 1.1x | 1.01x | 1.37x | In two rounds of three |
| Spark's time over Drumline's | 2.5x | 2.8x | 2.7x | Yes |
| Ray's time over Drumline's | 3x | 3.4x | 3.2x | Yes |
| Preprocessing over Polars' | 1x | 0.96x | 0.97x | Yes |
| Waiting for rows after the first epoch | 2% | 1.2% | 1.3% | Yes. 0.2.0 waits 0.6% |
| A killed machine: next step | 1 s | 0.78 s | 0.84 s | Yes |
| A killed machine: whole run | 1.1x | 1.03x | 1.06x | Yes |
| Input read again for one machine in 8 | 25% | 14% | 14% | Yes |
| `drumline up` with 8 nodes | 2 s | 0.56 s | 0.58 s | Yes |

The first two rows have their worst figures in the second round, where each of five runs in a row was faster than the one before.
That suggests that the machine itself became faster. An [earlier series](#one-host-during-030) took 1.08 times the
MPI script's time, so do not read 1.01x as a tie.

Snapshots are [most of the difference from 0.2.0](start-up.md#host-snapshots) in waiting. The all-reduce met its targets beside 0.1.0's peers: twice MPICH's speed
at 42 KB, and no slower than the better peer at 1 MB and 16 MB. Tasks met theirs of three times Ray's rate, and each median rate was within 7% of 0.2.0's.

### A slow machine in 0.3.0

That release moved a gang by restarting it. `python -m benchmarks.faults.slow_machine --size host` lets one node with members run only a third of the time, from 6 s after the first
step, and compares that with a clean run. Both start on a cold cluster. These figures are of one pair of runs.

| What | Target | Measured | Met |
|---|---|---|---|
| Back within a tenth of the earlier pace | 15 s | 4.9 s | Yes |
| The whole run, over the clean one | 1.15x | 1.18x: 62.1 s against 52.6 s | **No** |

The gang moved once, and the clean run's gang did not move. Before the fault the step already took 1.49 ms, against 1.30 ms in the clean
run, so part of the miss may be drift. Three [earlier runs](#one-host-during-030) gave 1.09x, 1.11x and 1.26x.

### Tight memory and pauses in 0.3.0

| Size | What | Target | 0.3.0 | 0.2.0 | Met |
|---|---|---|---|---|---|
| `tight` | Seconds in each round | No worse | 58.4, 58.1, 55.2 | 61.2, 57.9, 52.1 | Level, within the noise |
| `tight` with `--epochs 3` | The same | No worse | 12.2, 11.2, 12.5 | 12.4, 11.3, 13.3 | Yes |
| `tight` with `--peak --epochs 1` | Most bytes stored or spilled, over the feature rows' | 2.5x | 1.9x, or 2.38 GB | | Yes |
| `rough` | Seconds for both jobs | No worse | 25.3, 24.0 | 29.9, 27.8 | Yes |
| `rough` | Both jobs, over two clean runs in a row | 1.25x | 1.12x, 1.15x | 1.30x, 1.18x | Yes |
| `rough` | The paused machine: seconds to the next step | 3.5 s | 3.6, 3.1 | 4.1, 3.2 | In one round of two |

At `tight`, 0.3.0 reaches its first step about a second sooner than 0.2.0. Its mean step was 0.98, 1.01 and 1.09 times as long.

The next figures are of 0.1.0, from three rounds. `pause` ran 2 epochs.

| Case | What | Target | Measured | Worst round | Met |
|---|---|---|---|---|---|
| `pause` | A paused machine: next step | 3.5 s | 2.85 s | 2.89 s | Yes |
| `pause` | From rows ready to the first step | 0.3 s | 0.33 s | 0.39 s | **No** |
| `small_model` | Checkpoints of 84 KB, share of training | 1% | 0.3% | 0.3% | Yes |
| `large_model` | Checkpoints of 100 MB | 3% | 1.5% | 4.0% | Within the noise |

The journal divides up [the time to the first step](preprocessing-speed.md#a-second-round), and a pause's
[detection](suspicion.md) and [restart](restarts.md#what-else-was-in-the-gap). The pause in `rough` has no profile
of its own, and a cut-off machine was not timed here.

Whole runs with small checkpoints were 4 to 19% *faster* than those without, which is why that figure compares steps within one run.

## 1,000 nodes, 0.3.0 beside 0.2.0

Versions 0.3.0 and 0.2.0 ran in turn three times, on a host that ran nothing else. A single figure is the median. The last column has two runs with `--controllers 3`, on 24 shared cores.

| | Target | 0.3.0 | 0.2.0 | 0.2.0 with three controllers |
|---|---|---|---|---|
| `up` returns | 30 s | 5.5, 6.6, 5.7 s | 13.2, 9.8, 9.5 s | 8.7 to 9.5 s |
| The largest idle node, resident | 30 MB | 23.3 MB | 29.1 MB | 29.1 MB |
| The idle leader, with its etcd member | 0.25 cores | 0.09 | 0.10 | 0.12 to 0.13 |
| All idle nodes together | | 0.37 cores | 0.42 | |
| `drumline status`, the worst of three | 1 s | 0.44 s | 0.46 s | 0.41 to 0.55 s |
| A small job with 8 workers: first step | | 5.5, 4.7, 4.5 s | 5.5, 4.1, 4.0 s | |
| Its whole run | | 9.4, 8.4, 8.1 s | 9.4, 7.8, 7.4 s | |
| Host memory, with that job | | 14 GB | 23 GB | |
| From killing the leader until every node has reported to the next | | | | 3.0 to 3.4 s |

Version 0.3.0 meets these targets, but **its first step misses that of being no worse than 0.2.0.** It came 0.6 s later, because each worker there starts cold and has more code to
import. Those runs preceded the last cuts in imports, with which the gap on 60 nodes is 7%. [The journal](start-up.md) has the profile.

The nightly job on those nodes, with 0.2.0:

| Controllers | Gang | Killed | First step | Median step | From the kill to the next step | Whole run | Host memory, with the nodes |
|---|---|---|---|---|---|---|---|
| 1 | 64 | 0 | 7.8 s | 7.8 ms | | 90 s | 28 GB |
| 1 | 64 | 30 | 8.5 s | 7.3 ms | 2.2 s | 97 s | 34 GB |
| 1 | 256 | 0 | 18 s | 25 ms | | 92 s | 45 GB |
| 1 | 256 | 30 | 17 s | 24 ms | 12.2 s | 108 s | 60 GB |
| 3 | 64 | 0 | 7.7 s | 11.3 ms | | 129 s | 29 GB |
| 3 | 64 | 30 | 9.0 s | 7.0 ms | 1.9 s | 89 s | 36 GB |
| 3 | 256 | 0 | 19 s | 26 ms | | 99 s | 45 GB |
| 3 | 256 | 30 | 17 s | 30 ms | 11.2 s | 123 s | 58 GB |

All four runs of each gang ended with the same bits, and no node that was not killed was declared dead. The steps are slow
because the members outnumber the cores. The run of 129 s was not profiled, so why it was slower is unknown.
The memory is the fall in what the host had available, so it counts other work too.

## Shuffles, 0.3.0

These figures are from single runs of the nightly job, with TLS.

| | |
|---|---|
| To the first step: 243 GB of logs on 12 virtual machines of 8 cores and 6 GB stores | 22.2 s |
| Stored and spilled by then | 46 GB |
| Peak over the feature rows, for 61 GB on those machines | 2.3 times |
| The same at the `tight` size (`python -m benchmarks.jobs.nightly --size tight --peak --epochs 1`) | 1.9 times |
| Input read again at that size, after one node of eight is killed | 13% |

## 20 jobs at once, 0.3.0 beside 0.2.0

The two versions ran in turn on 8 cores of a busy host. Its load average was 16 to 36 as the runs began.

| Seed | Version | All done | Slots held while a job waited | Slot time in the users' code, whole run | Wait: median, worst | Gangs only | Batch and tasks only |
|---|---|---|---|---|---|---|---|
| 31 | 0.2.0 | 44.1 s | 100% | 90% | 6.0 s, 31.6 s | 5.8 s, 31.6 s | 9.0 s, 10.7 s |
| 31 | 0.3.0 | 43.8 s | 100% | 91% | 12.8 s, 30.6 s | 5.2 s, 30.6 s | 14.8 s, 16.3 s |
| 34 | 0.2.0 | 46.6 s | 100% | 89% | 9.7 s, 33.1 s | 3.8 s, 33.1 s | 13.1 s, 14.2 s |
| 34 | 0.3.0 | 46.2 s | 100% | 89% | 18.2 s, 31.6 s | 11.6 s, 31.6 s | 18.4 s, 19.8 s |
| 35 | 0.2.0 | 45.1 s | 100% | 92% | 11.0 s, 34.6 s | 2.3 s, 34.6 s | 13.6 s, 14.1 s |
| 35 | 0.3.0 | 46.9 s | 100% | 88% | 12.7 s, 35.6 s | 6.2 s, 35.6 s | 14.1 s, 16.5 s |

Version 0.3.0 took 0.99, 0.99 and 1.04 times as long, which is within the noise. Its worst waits are alike, but **its median wait was longer on every seed.**
That figure depends on the order in which the programs happen to ask: on seed 31, three runs of 0.2.0 gave 6 to 14 s.

## The soak, 0.2.0

These daemons lived through the second half of the hour:

| | Highest in the third quarter | Median of the last |
|---|---|---|
| The leader's own memory | 34.4 MB | 34.4 MB |
| Its etcd member's | 76.6 MB | 81.7 MB |
| A follower's etcd member's | 68.4 MB | 63.6 MB |
| Descriptors of the leader and its member | 64 | 63 |
| etcd's database | 1.78 MB | 1.78 MB |
| Each node's own memory | 21.5 and 20.7 MB | 21.5 and 21.4 MB |
| Each node's descriptors | 57 and 57 | 58 and 57 |
| Each node's disk, without logs | 25 KB | 25 KB |

etcd's log took 128 MB. Its memory rises between snapshots, 10,000 writes apart. The leader's member had not clearly levelled, and
took 97 MB in the last sample. The nodes' memory rose by 3 to 4 MB over the hour, and was level for the last ten minutes.
[The journal](scaling.md) has what was traced.

## The long checks, 0.3.0

Each check below ran on 0.3.0, at commit 62c8cc4, and every seed and load passed. The generated training loops and the two runs on six machines
are of an earlier commit, 38f9d81, which lacks three small fixes. One of them ended a wrong refusal of a resize, which had failed a seed of
`--resizes`. [The journal](independent-check.md#the-second-check-of-030) has the case.
Up to five checks shared a host of 32 cores, so the times are longer than on an idle host.

| Check | What it met | Time |
|---|---|---|
| Random faults, with `--epochs 3 --jobs 10` | 200 runs, 733 faults and 485 generations. The longest stall was 21.5 s | 621 s |
| Random faults, with `--moves --jobs 6` | 16 runs and 24 faults, all during a move | 185 s |
| Random faults, with `--resizes --jobs 6` | 16 runs and 59 faults. In 7, the gang took steps at more than one size | 176 s |
| Simulator, with `--processes 8` | 100,000 seeds | 866 s |
| Generated training loops, at 38f9d81 | 500 loops in two overlapping parts, of which 389 resumed from a checkpoint and the rest from step 0 | About 1,060 s |
| Independent check, with `--seconds 240` | 26 faults of 19 kinds and 5 killed programs; 19 runs and 23 restarts | 314 s |
| Independent check, with `--seconds 240 --everyday` | 26 faults of 20 kinds; 45 runs, 6 moves, 2 resized runs, 24 programs started again and 81 queries | 409 s |

At 38f9d81, the independent check also ran on six virtual machines of 4 cores each, and found no breach. One ran the load, and five were
nodes, three of them with a controller. The faults were power losses, kills, pauses, partitions and network delays of 10 ms.
In each load, one power loss struck all five nodes at once. The everyday load also met busy loops on a member's machine, and had one
more trainer, whose four members span two machines for about 25 s.

| Load | What it met | `--seconds` |
|---|---|---|
| First | 10 faults, including 3 power losses, and 11 killed programs; 35 runs and 13 restarts | 190 |
| Everyday | 11 faults, including 3 power losses; 75 runs, 1 move, 5 resized runs, 11 programs started again and 137 queries | 200 |

The gang that moved left a busy machine. Moves away from a distant one, DDP, boosting, writes to a shared folder and the packet
capture were not part of these two runs.

## One host, as the manual of 0.5.0 had it

### Hardware and method

The hosts were virtual machines with 32 AMD EPYC cores and 128 GB, running nothing else. The nodes are logical, and talk over loopback.

A single figure is the median, and a ratio is one of medians. Every run of a whole job checks each epoch's rows, and each run with a fault
ended with the clean run's bits.

The figures of 0.4.0 are of commit cde90f3, from three rounds of `python -m benchmarks.jobs.nightly --seed 41 --size SIZE --epochs N`.
[`one-host-0.4.0.jsonl`](../benchmarks/results/one-host-0.4.0.jsonl) has the runs, and [the journal](one-host-0.4.0.md) compares them with 0.3.0's.

Release 0.3.0 (commit beafbb8), the first working version (7914183) and the [peers](../benchmarks/peers/README.md) ran in turn, with default
settings, on the same newly generated logs. The order was reversed in the second round.

A machine's speed drifts by a tenth or more, so these runs cannot show a difference of a few percent. The ratios to Spark and Ray also
depend on what gloo's all-reduce costs on the machine, and were [a quarter lower on another one](#on-a-second-machine).

[`one-host.jsonl`](../benchmarks/results/one-host.jsonl) has
those runs with their commits. The runs of 0.1.0 are in
[`one-host-0.1.0.jsonl`](../benchmarks/results/one-host-0.1.0.jsonl). [The journal](#one-host-030-against-its-targets) compares releases and targets.

### The nightly job

The `host` size has 8 GB of logs, 8 nodes of 4 slots with 2 GB stores, 16 workers and 20 epochs. The logs gave 17.5 M feature rows.
Release 0.4.0 ran in turn with the first working version, which went first in each round.

| | 0.4.0 | Its worst round | Commit 7914183 |
|---|---|---|---|
| Seconds in each round | 64.5, 59.9, 57.9 | | 69.8, 60.0, 59.3 |
| The first step | After 3.9 s | 4.3 s | 5.5 s |
| A step | 1.33 ms | 1.39 ms | 1.19 ms |
| A step's p99 | 1.86 ms | 1.96 ms | 4.86 ms |
| Waiting for rows after the first epoch | 1.0% | 1.1% | 4.5% |
| `drumline up` with 8 nodes | 0.72 s | 0.93 s | 0.71 s |

Waiting counts every gap of over 0.5 ms between steps. It includes snapshots, and leaves out the making of batches.

Shortly before its release, 0.5.0 took 57 to 60 s clean and 59 to 65 s with a machine killed, which is [within the range of 0.4.0's runs beside it](cost-of-0.5.0.md).

#### Beside the peers

These figures are of 0.3.0, on another machine of the same kind.

| Case | | Seconds in each round | Over Drumline's | Preprocessing, s |
|---|---|---|---|---|
| `host`, `prep` | **Drumline** | 61.6, 59.9, 59.2 | | 2.69, 2.69 |
| `host` | With a machine killed halfway | 65.3, 55.6, 61.9 | 1.03x | |
| `mpi` | Polars and MPICH on shared memory, with no fault tolerance | 59.1, 43.8, 61.5 | 0.99x | 3.44, 3.15, 3.11 |
| `spark` | Spark, tuned | 165, 176 | 2.8x | 10.4, 10.1 |
| `ray` | Ray, tuned | 199, 205 | 3.4x | 11.8, 11.3 |
| `polars` | One Polars process on all cores | | | 2.85, 2.77 |

Do not read the MPI row as a tie: in the worst round Drumline took 1.37 times as long. The whole time includes starting Python and importing, and the
preprocessing time does not. With those it is 3.3 s, or 1.17 times Polars'. Spark and Ray spend over 60% of their time in all-reduces.

| One machine in 8 killed, on 0.3.0 | Median | Worst round |
|---|---|---|
| From the kill to the next step | 0.78 s | 0.84 s |
| Input read again | 14% | 14% |

The largest cost in both Drumline and the MPI script is [waiting for the slowest core](slow-cores.md), which `map_reduce` addresses.

### Tight memory, pauses and checkpoints

`tight` and `rough` have 256 MB stores. `rough` is two jobs whose gangs do not fit at once, with a machine paused for 10 s.

| Case | What | Measured |
|---|---|---|
| `tight` with 4 epochs, on 0.4.0 | Seconds in each round | 16.8, 16.5, 15.3 |
| `tight` with `--peak --epochs 1`, on 0.3.0 | Most bytes stored or spilled | 2.38 GB, or 1.9 times the feature rows' |
| `rough` with 2 epochs, on 0.4.0 | Seconds for both jobs | 23.0, 25.8 and 22.9, or 1.13, 1.34 and 1.21 times two clean runs in a row |
| The same | Seconds from the pause to the next step | 3.2, 3.2, 2.7 |
| `small_model`, on 0.1.0 | Checkpoints of 84 KB, share of training | 0.3% |
| `large_model`, on 0.1.0 | Checkpoints of 100 MB | 1.5%, and 4.0% in the worst of three rounds |

The small model's figure compares steps during and after saving in one run, since whole runs differ by more than the cost.
The large model's compares whole runs of 22 s, with two checkpoints each.

### All-reduce

`python -m benchmarks.network.all_reduce --ranks 16 --seconds 1` times a float32 sum in a tight loop, with one rank on each node.
The table gives milliseconds on 0.3.0, from three rounds. The peers are the cases `mpich` and `gloo`, and [ran on another day](#all-reduce-and-tasks-beside-the-peers), beside 0.1.0.

| Size | Median | The worst round's median | p99 | MPICH over TCP | gloo |
|---|---|---|---|---|---|
| 42 KB | 0.183 | 0.187 | 0.477 | 0.405 | 15 |
| 1 MB | 1.80 | 1.90 | 2.14 | 2.28 | 25.7 |
| 16 MB | 34.9 | 39.7 | 38.0 | 47.3 | 46.2 |

### Tasks and actors

`python -m benchmarks.scale.tasks` counts the no-op calls a second that one program makes on 8 nodes. The table is of three rounds on 0.3.0.
Ray is the case `ray_tasks`, and ran beside 0.1.0, on another machine of the same kind.

| | Median | Worst round | Ray |
|---|---|---|---|
| Tasks, one at a time | 2,310 | 2,260 | 309 |
| Tasks, 2,000 at once | 51,600 | 44,000 | 5,230 |
| Actor calls, one at a time | 2,670 | 2,580 | 719 |
| Actor calls, 2,000 at once | 53,200 | 49,200 | 3,440 |
| From nothing to the first result | 0.53 s | 0.69 s | 11.0 s |

### A job of another shape

`second_job` joins 48 M clicks on a key with a third of the rows, aggregates them, and trains for one epoch with a 4 MB
gradient, on 4 nodes of 4 slots with 8 workers. With 0.1.0 it took 7.3, 10.3 and 7.9 s, with a median step of 7.2 ms and a p99 of 11.7 ms.
Its stages took 3.8 s beside training. That is 2.4 times one Polars process (1.6 s), which had 32 cores to their 16 slots.

## Scaling, as the manual of 0.5.0 had it

The hosts were virtual machines with 32 AMD EPYC cores and 128 GB, running Python 3.11. **Each figure names the release that it was measured on.**
Those of 0.4.0 are of commit cde90f3, on a host that ran nothing else, and [`one-host-0.4.0.jsonl`](../benchmarks/results/one-host-0.4.0.jsonl) has their runs.
A figure is from one run unless it is a range. Every script checks its answers and exits with an error if one is wrong.

### 1,000 nodes

`drumline up --nodes 1000 --slots 1 --memory 32MB`, measured by `python -m benchmarks.scale.many_nodes --gb 0.25 --gangs 8`.
The figures are of 0.4.0, from three runs. A single figure is the median.

| | |
|---|---|
| `up` returns | 5.4 to 5.6 s |
| The largest idle node, resident | 23.8 MB |
| The idle leader, with its etcd member | 0.08 cores |
| All idle nodes together | 0.29 cores |
| `drumline status`, the worst of three | 0.42 s |
| A small job with 8 workers: first step | 5.8 to 6.5 s, since each worker starts cold |
| Its whole run | 9.2 to 10.2 s |
| Host memory, with that job | 15 GB |
| With `--controllers 3`, from killing the leader until every node has reported to the next | 3.0 to 3.4 s, in two runs of 0.2.0 |

From 32 nodes, `up` forks them from one process, so each takes only 7 MB of the host's memory, and all have the same command line: `drumline status` gives their pids. A node that starts by itself
has 29 MB resident, of which about 16 are its own. A node with a store of 128 MB or more also
keeps a process ready to fork workers from, which takes another 47 MB of its own. Most of `status` is Python starting.

![Start-up time, idle cores and idle memory, from 10 to 1,000 nodes](many-nodes-0.2.0.png)

The chart is of 0.2.0, on 24 cores that other work sometimes shared. Each size is `python -m benchmarks.scale.many_nodes --nodes N --gb 0.25 --gangs 8`.
[`many-nodes-0.2.0.jsonl`](../benchmarks/results/many-nodes-0.2.0.jsonl) has their output. The first step comes later up to 100 nodes because more executors start cold.

#### The nightly job there

These figures are of 0.2.0, on those 24 cores. `python -m benchmarks.scale.many_nodes --kill 30` trains for 20 epochs on 8 GB of logs, clean and then with a fault. Halfway
through, 30 nodes are killed at the same instant: at least 15 with members, and all holders of the checkpoint but one.

| Gang | Killed | First step | Median step | From the kill to the next step | Whole run | Host memory, with the nodes |
|---|---|---|---|---|---|---|
| 64 | 0 | 7.8 s | 7.8 ms | | 90 s | 28 GB |
| 64 | 30 | 8.5 s | 7.3 ms | 2.2 s | 97 s | 34 GB |
| 256 | 0 | 18 s | 25 ms | | 92 s | 45 GB |
| 256 | 30 | 17 s | 24 ms | 12.2 s | 108 s | 60 GB |

With three controllers the whole runs took 89 to 129 s. All runs of each gang ended with the same bits, and no node that was not killed was declared dead.
The steps are slow because the members outnumber the cores. The memory is the fall in what the host had available, so it counts other work too.

Tasks, actors and gangs may use every slot. Each worker on a node of its own costs about 90 MB, so 1,000 at once need
about 90 GB.

### Task counts

`python -m benchmarks.scale.task_counts --tasks 10000 5000` runs the counts of a 40 TB job with 16 rows in each split: 160,000
splits in 10,000 maps, a shuffle, and 100,000 blocks from 5,000 reducers into a gang of 64. It uses 16 nodes of 5 slots
on 8 cores of a busy host. Reads and writes are the kernel's counts, and memory is the peak. The figures are of 0.3.0.

| | A tenth | The whole | Growth |
|---|---|---|---|
| Maps x reducers | 1,000 x 500 | 10,000 x 5,000 | 100 |
| **Time** | 4.5 s | 29.8 s | **6.6** |
| **Driver:** memory | 130 MB | 229 MB | **1.8** |
| CPU | 1.2 s | 7.4 s | 6.1 |
| Reads and writes | 6,900 (10 MB) | 41,700 (60 MB) | 6.0 |
| **Controller:** CPU | 0.09 s | 0.37 s | 4.1 |
| Reads and writes | 770 (0.4 MB) | 2,860 (1.1 MB) | 3.7 |
| **All nodes:** CPU | 5.7 s | 31 s | 5.4 |
| Memory of their own | 279 MB | 402 MB | 1.4 |
| Their stores | 15 MB | 225 MB | 15 |
| **All workers:** CPU | 11 s | 81 s | 7.1 |
| Memory of their own | 5.8 GB | 6.1 GB | 1.1 |

The pairs grow 100 times, and no process's work or memory more than 8, because the [shuffle](#shuffles) takes two passes. The
stores grow more because at the whole size fewer rows share a parcel's header.

One case still costs a reducer a step for each map: neighbouring maps whose columns differ in type, as when a function
returns a column that is only sometimes all null. Give such a column a type.

Without `--tasks`, tiny splits and blocks share about 1,024 tasks a stage, and the two sizes take 2.8 and 7.3 s.
With `--task-per-block`, going from 10,000 tasks to 100,000 takes the time from 5.6 to 40.4 s, and the driver from 135
to 271 MB. The driver is then the limit, at 3,000 tasks a second.

`python -m benchmarks.scale.many_blocks --shuffled` trains on 800,000 tiny blocks, with 160,000 files among its inputs. On 0.4.0, from the first step on, the driver's loop stood still for at most 0.06 s,
and after the first epoch a checkpoint sends 68 KB. The first step came after 20 s. The gang then waited up to 46 s for rows to be made in the first epoch, and no later step took over 0.8 s.

Telling 256 ranks where 62 million rows a second are took the driver 0.12 of a core on 0.4.0 or earlier (`python -m benchmarks.scale.row_service`).

### Shuffles

A map stores its rows as one *parcel* for each bucket. Where that would make over 8,192 parcels of under 8 KB, maps write fewer
buckets: at most 256, or up to 1,000 for terabytes. A second pass, the stage `split buckets`, divides each of those. It also follows if the buckets turn
out larger than 14 MiB. A node takes a bucket whenever it has a free slot, and splits and reduces it. Others help only once no bucket is left, so most rows cross the network once.
Where a scan writes over 512 buckets, the stage `merge maps` joins the parcels of 16 maps at a time on their node, while the scan goes on.
Reading a parcel from a spill file that is not in the page cache took about 0.5 ms on 0.4.0 or earlier.

Parcels and stored blocks are compressed, unless the cluster is one host and they fill less than half of its stores. The first pass
stays, so that a lost machine costs only its share of the input. In `repartition(by=)` without a count, in a window over keys, and in a `group_by`
with a median, a variance or the like, each bucket's second pass is deleted as soon as it is reduced. Joins, sorts, other aggregates and
a shuffle whose reducers make a gang's rows keep both passes.

[The journal](shuffle-by-bucket.md) has the counts for 40 TB, and the limits that the cores and the network set.

### 20 jobs at once

`python -m benchmarks.scale.many_jobs --seed N` starts twelve gangs of 2 to 32, four batch jobs and four jobs of plain tasks, on
8 nodes of 4 slots. Their steps and tasks sleep, so this measures the sharing of slots. All finished.

These figures are of 0.4.0, from three runs with seed 31.

| | |
|---|---|
| All done | 42.6 to 42.8 s |
| Slots held while a job waited | 100% |
| Slot time in the users' code | 93% |
| A gang's wait | A median of 1.9 to 4.6 s, and at worst 33.2 s |
| The wait of a job of batch work or tasks | A median of 9.9 to 13.0 s, and at worst 13.6 s |

A job's wait is all the time in which its gang was queued, or it had batch work and no slot, from `status` read every
50 ms. The waits are long because the jobs bring about 40 s of work for the whole cluster. They also depend on the order in which the programs happen to ask.

### An hour of jobs and faults

`python -m benchmarks.faults.soak` runs training, batch, task and failing jobs, two at a time, on three controllers and four nodes
of 2 slots. Each minute it lets the cluster rest, deletes the checkpoints, and measures every daemon from outside.

In one hour on 8 cores, version 0.2.0 ran 3,844 jobs: 1,491 were submitted, and 392 were given 0.5 to 2.5 s before their program was
killed. There were 368 pauses, kills and wiped disks. Every other job gave the clean run's answer, and at each rest no slot, store byte
or spilled byte was left. The leader's own memory stayed at 34 MB and each node's at about 21 MB, with no growth in descriptors or disk. An etcd member
took up to 97 MB, and had not clearly levelled. Its memory rises between snapshots, 10,000 writes apart, and its log took 128 MB.
[The journal](#the-soak-020) has each daemon's figures.

## One host, as the manual of 0.7.0 had it

Every figure is of 0.6.0, apart from those of failing machines, which were added during the work on 0.8.0.

### Hardware and method

The hosts were two virtual machines with 32 AMD EPYC cores and 128 GB, running nothing else. The nodes are processes, and talk over loopback. The first machine ran commit 2e16938 in turn with the peers. The second ran commit 4c71566, and gave all figures from "Tight memory" on. Later fixes were not timed.

Each case ran three times, and no run is left out. A single figure is the median, with the worst round in brackets. Whole runs differ by a tenth or more, so they cannot show a difference of a few percent. Every run of the nightly job checks each epoch's rows, and each run with a fault ended with the clean run's bits.

[`one-host-0.6.0.jsonl`](../benchmarks/results/one-host-0.6.0.jsonl) has the runs.

### The nightly job

The `host` size has 8 GB of newly generated logs, 8 nodes of 4 slots with 2 GB stores, 16 workers and 20 epochs. [Install the peers](../benchmarks/peers/README.md), and run:

```sh
python -m benchmarks.jobs.compare host prep polars mpi spark ray --seeds 97 97 97 --peers ../peers-venv/bin/python
```

| | Seconds in each round | Over Drumline's | Preprocessing alone, s |
|---|---|---|---|
| **Drumline** | 51.9, 53.2, 48.0 | | 2.17 (2.29) |
| Drumline, with one node killed halfway | 52.9, 43.9, 43.7 | | |
| Polars and MPICH on shared memory, with no fault tolerance | 41.4, 37.7, 36.6 | 0.73x | 2.55 (2.60) |
| Spark 4.3.0, tuned | 138, 120, 120 | 2.3x | 7.94 (8.02) |
| Ray 2.61.0, tuned | 163, 157, 183 | 3.1x | 11.3 (11.9) |
| One Polars process on all cores | | | 2.21 (2.34) |

A kill does not speed the job up: the median step swings between 1.1 and 1.4 ms from run to run. On the second machine, the job took 50.7, 57.4 and 79.8 s clean, and 53.1, 52.6 and 58.0 s with a kill. In its third round, that virtual machine waited unusually long for its host's cores.

Drumline's whole time includes starting Python and importing, and its preprocessing time does not. Spark and Ray spend about 60% of their time in all-reduces over gloo, whose cost varies by machine, so your ratios may differ.

| On the first machine | |
|---|---|
| From launch to the first step | 3.35 s (3.59) |
| A step | 1.37 ms (1.40) |
| A step's p99 | 1.85 ms (1.95) |
| Gaps of over 0.5 ms between steps, after the first epoch | 1.2% of the time (1.2%) |
| From the kill to the next step | 0.69 s (0.72) |
| Until the run is past the step of the kill | 1.1 s (1.7) |
| Input read again after the kill | 0.86 GB (0.86) |

### Tight memory and a pause

`python -m benchmarks.jobs.nightly --seed 97 --size SIZE --epochs N` runs the same logs through stores of 256 MB. `rough` is two jobs whose gangs do not fit at once, with a node paused for 10 s.

| | |
|---|---|
| `tight`, 4 epochs | 13.2 s (13.8) |
| `rough`, 2 epochs, both jobs | 21.2 s (21.9) |
| That time over two clean runs in a row | 1.33 (1.38) |
| From the pause to the next step | 5.1 s (5.2) |

### Machines that keep failing

`python -m benchmarks.faults.storm --seconds 70 --stable --case CASE` runs the nightly job, with sleeps for work, on 24 logical machines that are lost without warning and replaced.
The pace is the clean run's time over this run's. Each of three runs ended with the clean run's bits. They were made at 443e04b2 and 48380965, when such a machine was declared dead after 2 s of silence, and not the later 3.75.

| A machine is lost | Pace | 0.7.0, in alternate runs |
|---|---|---|
| Every 10 s (`churn-10`) | 83, 84 and 94% | 84, 85 and 88% |
| Every 5 s (`churn-5`) | 72, 74 and 85% | 65, 69 and 69% |

### All-reduce

`python -m benchmarks.network.all_reduce --ranks 16 --seconds 1` times a float32 sum in a tight loop, with one rank on each node.

| Size | Median, ms | p99, ms |
|---|---|---|
| 42 KB | 0.159 (0.162) | 0.41 (0.52) |
| 1 MB | 1.48 (1.60) | 1.77 (1.78) |
| 16 MB | 25.5 (27.4) | 29.2 (29.8) |

### Tasks and actors

`python -m benchmarks.scale.tasks` counts the empty calls a second that one program makes on 8 nodes. Starting that cluster and getting the first result takes 0.59 s (0.67).

| | One at a time | 2,000 at once |
|---|---|---|
| Tasks | 2,010 (1,780) | 11,700 (9,730) |
| Actor calls | 3,040 (2,920) | 50,800 (45,900) |

### 20 jobs at once

`python -m benchmarks.scale.many_jobs --seed 31` starts twelve gangs of 2 to 32 workers, four batch jobs and four jobs of tasks, on 32 slots. Their work sleeps, so this measures the sharing of slots. The waits are long because the jobs bring about 40 s of work for the whole cluster.

| | |
|---|---|
| All done | 43.2 s (43.6) |
| Slots held while a job waited | 100% (100%) |
| Slot time in the users' code | 92% (91%) |
| A gang's wait for slots: the median, and the longest | 5.0 s (8.8), and 30.8 s (31.3) |
| The same for the other jobs | 10.7 s (12.4), and 12.5 s (14.4) |

### 1,000 nodes

`python -m benchmarks.scale.many_nodes --gb 0.25 --gangs 8` measures `drumline up --nodes 1000 --slots 1 --memory 32MB`. [A few settings adapt](../docs/internals/detecting-faults.md#many-nodes-on-one-host) to such a host.

| | |
|---|---|
| `up` returns | 6.0 s (6.6) |
| The largest idle node, resident | 26 MB (26) |
| An idle node's share of the host's memory | 8.5 MB (8.5) |
| The idle controller | 0.11 cores (0.11) |
| All idle nodes together | 0.72 cores (0.76) |
| `drumline status`, the slowest of three calls | 0.56 s (0.60) |
| A small job with 8 workers that start cold: its first step | 5.2 s (6.0) |
| Its whole run | 8.9 s (10.0) |
| Host memory, with that job | 16.4 GB (16.5) |
