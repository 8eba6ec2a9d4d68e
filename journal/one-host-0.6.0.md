# 0.6.0 on one host, beside earlier versions

**Question.** The speed work of 0.6.0 was for hundreds of machines. What did the release gain or cost on one host?

**Answer.** These runs show no change in the nightly job's whole time: its medians lie within the ranges of 0.5.0, and the clean one within that of the first working version. Idle nodes and actor calls in bulk cost more than on 0.5.0.

## Method

[The manual of that time](earlier-figures.md#one-host-as-the-manual-of-070-had-it) has the hardware, the commands and the peers, and [`one-host-0.6.0.jsonl`](../benchmarks/results/one-host-0.6.0.jsonl) the runs.
Each series had a machine of its own, so compare only within a table. Each version ran its own benchmark scripts from its own environment, on the same logs (seed 97).
The older one went first in every round. There was no warm-up round, and no run was left out. Each cell has the three rounds in order.

## Beside the first working version

0.6.0 is commit 2e16938. The old script is `benchmarks/nightly.py --size host --fault kill`. It runs both jobs on one cluster, where today's starts a new one for each.

| | 7914183 | 0.6.0 | Ratio of medians |
|---|---|---|---|
| **`host`, clean, s** | 57.3, 48.3, 54.7 | 51.9, 53.2, 48 | 0.95 |
| The first step, s | 4.71, 4.24, 4.16 | 3.59, 3.23, 3.35 | 0.79 |
| The median step, ms | 1.38, 1.17, 1.36 | 1.37, 1.4, 1.19 | 1.01 |
| A step's p99, ms | 5.25, 4.37, 5 | 1.95, 1.85, 1.74 | 0.37 |
| **`host`, a machine killed, s** | 57.8, 50.9, 55.5 | 52.9, 43.9, 43.7 | 0.79 |
| Its median step, ms | 1.37, 1.17, 1.35 | 1.42, 1.12, 1.08 | 0.83 |
| From the kill to the next step, s | 0.997, 0.799, 0.906 | 0.724, 0.667, 0.693 | 0.76 |

The first step, the p99 and the recovery were better in every round. **The shorter time with a kill is no gain:** the median step of one version swings between 1.1 and 1.4 ms from run to run, and two of those runs had short steps. The second series did not repeat it.

## Beside 0.5.0

0.6.0 is commit 4c71566. Each job ended with the same bits on both releases.

| | 0.5.0 (3dcc9d8) | 0.6.0 | Ratio of medians |
|---|---|---|---|
| **`host`, clean, s** | 57.6, 54.3, 51.8 | 50.7, 57.4, 79.8 | 1.06 |
| The first step, s | 3.61, 3.47, 3.3 | 3.3, 4.16, 3.7 | 1.07 |
| The median step, ms | 1.46, 1.4, 1.38 | 1.37, 1.43, 1.45 | 1.02 |
| A step's p99, ms | 2.74, 2.2, 2.02 | 1.87, 3.06, 15 | 1.39 |
| **`host`, a machine killed, s** | 55.9, 55, 52.7 | 53.1, 52.6, 58 | 0.97 |
| Its median step, ms | 1.42, 1.35, 1.32 | 1.46, 1.39, 1.47 | 1.08 |
| From the kill to the next step, s | 0.721, 0.661, 0.735 | 0.734, 0.761, 0.738 | 1.02 |
| `tight`, s | 13.9, 12.9, 12.5 | 11.6, 13.2, 13.8 | 1.03 |
| `rough`, both jobs, s | 21.5, 21.1, 20 | 20.9, 21.9, 21.2 | 1.00 |
| From the pause to the next step, s | 4.93, 5.06, 4.88 | 4.97, 5.13, 5.21 | 1.04 |
| Tasks a second, one at a time | 2,105; 2,198; 2,263 | 2,110; 1,778; 2,012 | 0.92 |
| Tasks a second, 2,000 at once | 12,097; 13,128; 12,483 | 13,431; 9,732; 11,680 | 0.94 |
| Actor calls a second, one at a time | 2,953; 2,966; 3,528 | 3,086; 2,922; 3,037 | 1.02 |
| Actor calls a second, 2,000 at once | 58,628; 58,841; 60,759 | 52,510; 50,841; 45,896 | 0.86 |
| A sum of 42 KB, µs | 166, 148, 142 | 162, 158, 154 | 1.07 |
| Its p99, µs | 364, 308, 386 | 411, 519, 412 | 1.13 |
| A sum of 1 MB, µs | 1,610; 1,532; 1,664 | 1,479; 1,393; 1,601 | 0.92 |
| A sum of 16 MB, µs | 28,730; 27,650; 25,330 | 25,080; 27,370; 25,480 | 0.92 |
| 20 jobs, s | 42.7, 42.9, 42.5 | 43.6, 43.2, 43 | 1.01 |
| 1,000 nodes: `up`, s | 5.01, 5.32, 5.75 | 6.55, 6.02, 5.43 | 1.13 |
| Cores of all idle nodes | 0.272, 0.27, 0.296 | 0.724, 0.757, 0.648 | 2.66 |
| An idle node, resident MB | 24.6, 24.6, 24.6 | 26, 26, 26 | 1.06 |
| A small job there, s | 9.62, 8.58, 7.99 | 10, 8.92, 8.55 | 1.04 |

- **One clean run took 80 s,** with an ordinary median step and a p99 of 15 ms. During that turn, the virtual machine's cores waited 174 s in all for their host, against 5 to 36 s in the other five turns. That is the likely cause, but we have no finer record.
- **1,000 idle nodes take 2.7 times the CPU, and actor calls in bulk are 14% slower.** Both were worse in every round. So, by less, were the small sum's p99, the step of the runs with a kill, both recoveries, an idle node's memory, the small job on 1,000 nodes and the 20 jobs. We have traced none of these.
- **Two figures had worsened by 0.5.0, while the manual still gave older ones.** Tasks in bulk ran at 51,600 a second on 0.3.0, and a pause cost 3.2 s on 0.4.0. Those runs were [on other machines](earlier-figures.md#one-host-as-the-manual-of-050-had-it), which hardly explains a factor of four. Every call now compares the variables that its task may reach, and that is our untested guess for the tasks.

**Not measured again:** checkpoints' cost, the peak of stored bytes, the second job, task counts, large gangs and failover on 1,000 nodes, the hour's soak, and the peers' all-reduces and tasks.
