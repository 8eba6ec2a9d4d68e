# 0.4.0 on one host

**Question.** Did 0.4.0 cost anything on one host? Timings taken beside other work could not say.

**Method.** Two commits ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores and 128 GB that ran nothing else. The older commit went first in
every round, each ran its own benchmark scripts, and both read the same logs. No run was left out, and every answer was checked.
Each series below had a machine of its own, so compare only within a table. [`one-host-0.4.0.jsonl`](../benchmarks/results/one-host-0.4.0.jsonl) has the first two series.

```sh
python -m benchmarks.jobs.nightly --seed 41 --size host --epochs 5    # and tight with 4, rough with 2
python -m benchmarks.scale.many_nodes --gb 0.25 --gangs 8
python -m benchmarks.scale.many_jobs --seed 31
```

## Against 0.3.0

| Seconds | 0.3.0 (91694ed) | 0.4.0 (cde90f3) | Ratio of medians |
|---|---|---|---|
| `host`, 5 epochs | 19.12, 19.42, 19.30 | 20.57, 20.20, 18.66 | 1.05 |
| Its first step | 3.61, 3.74, 3.76 | 4.17, 4.71, 4.02 | 1.11 |
| `tight`, 4 epochs | 16.26, 16.15, 16.09 | 16.84, 16.49, 15.33 | 1.02 |
| Its first step | 3.75, 3.80, 3.76 | 4.20, 4.04, 3.96 | 1.07 |
| `rough`, 2 epochs: one clean job | 9.72, 9.06, 9.23 | 10.21, 9.67, 9.42 | 1.05 |
| Its first step | 4.02, 3.82, 3.83 | 4.67, 4.42, 4.24 | 1.16 |
| Both jobs, with a pause | 20.80, 20.83, 20.82 | 22.98, 25.83, 22.86 | 1.10 |
| From the pause to the next step | 3.21, 3.09, 2.20 | 3.23, 3.21, 2.68 | 1.04 |
| 1,000 nodes: `up` | 5.31, 5.31, 5.93 | 5.38, 5.45, 5.62 | 1.03 |
| A small job there | 9.83, 8.55, 8.71 | 10.18, 9.21, 9.21 | 1.06 |
| Its first step | 6.34, 5.14, 5.43 | 6.47, 5.80, 5.75 | 1.07 |
| 20 jobs | 42.57, 42.76, 42.41 | 42.64, 42.66, 42.81 | 1.00 |

Both releases ended with the same weights in each case that reports them.

**The first step comes about 0.4 s later.** It was later in all twelve pairs, by 0.1 to 1.0 s. We have not traced why. The median step at the `host` size
is the same, at 1.39 ms, and the whole times of `host` and `tight` fall on both sides of 0.3.0's.

**`rough` took a tenth longer,** and was slower in every round. Its two gangs run one after the other, so two later starts may be part of that. We have not traced it either.
The case varies: 0.3.0 itself took 19.6 to 23.8 s in the earlier series below.

## Against the first working version

This is the `host` size with all 20 epochs. Commit 7914183 ran `benchmarks/nightly.py --size host --seed 41`.

| | 7914183 | 0.4.0 (cde90f3) | Ratio of medians |
|---|---|---|---|
| The whole job, s | 69.80, 59.97, 59.30 | 64.52, 59.85, 57.85 | 1.00 |
| The first step, s | 5.82, 5.14, 5.46 | 4.30, 3.76, 3.87 | 0.71 |
| The median step, ms | 1.39, 1.19, 1.18 | 1.39, 1.33, 1.20 | 1.12 |
| A step's p99, ms | 5.49, 4.59, 4.86 | 1.96, 1.86, 1.81 | 0.38 |
| Waiting for rows, % | 4.5, 4.2, 4.6 | 1.1, 0.9, 1.0 | 0.22 |

The whole job is a tie. 0.4.0 starts sooner and has fewer slow steps, but its median step is no faster. Both were slowest in the first round.
0.3.0 took 60 s against this commit's 62 and 68 s [on another machine](../benchmarks/results/one-host.jsonl), a gain that these runs do not repeat.

## 800,000 blocks

`python -m benchmarks.scale.many_blocks --shuffled` ran once on cde90f3, after the last of those rounds, with 160,000 files.
[The aim](many-blocks.md) was that the driver's loop never stands still for 0.1 s from the first step on, and this run met it by the clock.

| Seconds | Epoch 1 | 2 | 3 |
|---|---|---|---|
| The longest hold | 0.036 | 0.043 | 0.061 |
| The longest step | 45.8 | 0.68 | 0.80 |
| The whole epoch | 87.5 | 10.2 | 6.6 |

A free loop does not mean that the gang never waits: in the first epoch, rows are still being made. The first step came after 20 s, and a checkpoint sent 68 KB.
The form with a task for each block was not run.

## An earlier series

Commit 5fd31fb, on the way to 0.4.0, ran the same cases. Its `rough` run of 29.75 s is the worst that we saw in either series.

| Seconds | 0.3.0 | 5fd31fb |
|---|---|---|
| `host` | 16.95, 17.32, 18.10 | 18.12, 16.88, 17.44 |
| `tight` | 14.74, 14.60, 15.29 | 15.55, 14.11, 14.78 |
| `rough` | 20.60, 19.63, 23.82 | 23.15, 29.75, 19.55 |
| 1,000 nodes: `up` | 5.2 to 6.1 | 5.2 to 6.3 |
| A small job there | 7.6 to 8.7 | 7.1 to 8.5 |
| 20 jobs | 42.3 to 42.8 | 42.6 to 42.8 |

**Not measured on 0.4.0:** the peers, a killed machine, all-reduce alone, tasks, task counts and the soak. The docs give those under their own releases.
