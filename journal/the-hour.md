# One hour of the night on 48 machines

**Question.** Over a whole hour, with a fifth of the rows local and one machine destroyed, is the mean step below that of bare sockets on the machines that were best at the start?
Spells of stolen time last 10 to 60 s, so short turns cannot tell, and one host has no such spells. Two runs on 16 machines first asked [at which hops our step loses time](hops.md).

## The run

Commit 22135c12, once. 1 TB of logs from the page cache, on 47 shared machines of 8 cores and one for the controller and the program. The machines were far more robbed than on other days.

```sh
python -m benchmarks.machines.fifth DATA --copies 951 --workers 64 --batch 8192 --pieces --slots 1-8 --epochs 780 --for-s 3660
```

**All 38 epochs had each row once, and the ranks ended with equal weights.** No clean run was made to compare the bits with.

| Mean step, ms | Before the hour | The hour | After it |
|---|---|---|---|
| **Drumline, 137,712 steps, with all pauses** | | **26.8** | |
| Bare sockets, on the 16 that ranked best at the start | 17.6 | | 56.3 |
| The same on 32; on 8 | 22.4; 31.1 | | 45.7; not run |
| 0.7.0 with 4 slots, and no rows | 35.5 | | |
| MPICH on the best 8, with no rows | 53.2 | | |

The peers took one turn of 120 to 900 steps each. MPICH did not start on more machines, by a race in our launch, so its best width is not known. A fresh ranking after the hour timed out.

- **Against the first machines** we are 1.5 times slower at the start and 1.7 to 2.1 times faster at the end. The mean of the probe's two turns is 34 to 37 ms, but two points say little of an hour.
- **Against freshly ranked machines** the target of 1.1 is missed: the sixth minute took 28.9 ms, or 1.6 times the best probe.
- **Against 0.7.0** it is 1.3 times as fast, and not 1.5.
- The pace was level: 27.2, 27.1, 27.2, 26.6, 26.7 and 25.6 ms in each ten minutes. Such a night would take 22 hours.

## Where the time went

| | Took | The limit | |
|---|---|---|---|
| To the first step | 41 s | Not counted | |
| A step | 26.8 ms. In the last generation the median was 24.3, and p99 66 | 5.0 ms: 2.25 of arithmetic on 256 cores, a round trip of 2, and 42 KB each way | Half is a rank's own work, and 46% its wait for the sum |
| The lost machine | 12 s, and 216 steps again | About 6 s | |
| Twelve restarts by choice | 2 to 5 s each, or 1.2% of the hour | | |

The machines' finishing times were not traced in this run.

## What stands in the way

1. **The gang finds calm machines, and then does not use them.** In a sample of 20 s at minute 22, its 21 machines lost 0 to 6% to their hosts, and the others up to 13%. But only one was over 55% busy, and six free ones lost 1% or less.
2. **One crowded machine sets the step.** That one had 8 ranks and turns of 19 ms, where the usual turn was 12 to 16. Its team can only move whole, and races to three other machines ended no better. Only a restart can split it.
3. **Trials are decided by noise.** The step drifts between 23 and 33 ms from minute to minute, and a trial compares two minutes. So the gang went from 24 machines to 16, 22, 13 and 10, and 19 trials and 126 moves left the step where it began.

Comparing two shapes in alternate steps would remove the drift, and splitting a team live would make a try cheap. Neither is built.
