# What a step costs outside its call

## The question

Between a sum and the next call, a member took 245 µs where the bare script takes 60. Real rows made a step on one host 6% longer still. Gaps between steps had grown from 1.4% of the time to 3.9%, and the program had used half a core at 40 TB.
Which of these are losses, and whose?

*Quiet* figures are from a virtual machine of 32 cores that ran nothing else. *Busy* ones are from a host that lost up to a third of its time, where the same code takes about twice the CPU.
Unless said, the variants were drawn at random within one gang. The quiet runs are of b420272a, whose ranks still had helpers. None of this ran on real machines.

## The loop's own Python

The model's step evicts the interpreter from the caches, so what counts is how much different code and data are touched. One worker ran the nightly loop, with its six tracked names, and left out one listener at random in each step. Medians of about 400 steps, in µs, on the busy host:

| | Before | After |
|---|---|---|
| All that is between two steps | 141 | 82 |
| **The look at the [tracked names](tracked-names.md)** | **88** | **23** |
| The watch on files | 15 | 13 |
| Reports and the step's clock | 17 | 14 |
| Summaries, on rank 0 | 18 | 13 |
| With no listener | 15 | 17 |

Only the look was changed, so the other rows show the noise. It still follows every step, and refuses what it did.

| The look | µs | Verdict |
|---|---|---|
| Five calls for each name | 88 | As it was |
| One call for each way | 66 | Our first guess. It missed that reading a frame's `f_code` raises an audit event, and so runs a member's two hooks. That alone took 22 |
| Maps over the holders themselves, in C | About 21, by its parts | Not built. It keeps a replaced holder alive until the step ends, so a finaliser's time would depend on the checkpoints |
| **The ways are sorted by frame once, and one function follows them** | 23 | Chosen. `f_locals` is 10 of those |

In the loop of `tests/training/test_moves.py`, one worker's step took 51 ± 2 µs of CPU on 0.8.0, 62 ± 2 before this change, and 53 ± 3 after, in four runs each, side by side. We had also blamed the tests of paths, but only a restarted member's are trapped.

On the quiet host, 38 µs are left between two plain steps, and 55 to 70 with pieces. The other listeners were left alone: merging them might gain 8 µs, which is a thousandth of the night's step.

## Rows

Three machines of 4 cores on the quiet host, with stolen time added as on a calm fleet. Each had one rank of 8,192 compressed rows in pieces, with chunks of 128 KB and a fifth of the rows kept. Runs of 40 steps that used the last batch again were put in at random.

| Mean step, ms | With rows | The last batch again | p99 of each | With rows, less one stall |
|---|---|---|---|---|
| No network | 8.61 ± 0.22 | 8.02 ± 0.06 | 13.0, 11.8 | About 8.4 |
| 0.8 ms each way | 9.92 ± 0.28 | 9.69 ± 0.06 | 14.0, 13.9 | About 9.6 |

Each row is one run of 2,000 steps.

A member spends about 1.0 ms of CPU on its next batch while it waits for the sum: 0.45 to decompress, 0.23 to pick, and most of the rest to shelve it. The loader has no thread. **With no network, the last rank's wait is shorter than that, and the rest shows. A round trip of 1.6 ms hides it.**
So we built none of these: a stock of batches, work that stops when the sum arrives, or a thread that decompresses. Each could gain only where there is no network, and there rows are seldom compressed.

The stall took 0.2 to 0.3 s, by the regression below, and we traced it on the busy host. The gang had every slot, so the rest of its first epoch's rows were made only once it stood still. With a free slot on each machine there was none, and the night has hundreds.

| A chore, by regression on the steps that had it | ms each | In 1,772 steps | Share |
|---|---|---|---|
| A snapshot | 4.1 ± 1.3, 4.7 ± 1.6 | 23, 20 | 0.6% |
| Rank 0's summaries, with those of all ranks after a snapshot | 0.6 ± 0.4, 0.0 ± 0.4 | 292, 334 | Its budget is 0.5% |
| A report | 0.0 ± 0.7, 0.6 ± 0.7 | 85, 93 | Not measurable |
| A heartbeat | −1.1 ± 1.4, −0.7 ± 1.7 | 20, 18 | Not measurable |

The check of one model is part of a snapshot. Reports and heartbeats go by the wall clock, and snapshots by the step, so 64 ranks pay for them together. Making a snapshot or a summary cheaper would only make it more frequent.

## The gaps that grew

The benchmark counts the time in gaps of over 0.5 ms. Since [batches are made in runs](step-listeners.md), every eighth gap is just over that. The `host` job's loop on the quiet host, in turns of 64 steps:

| | Median gaps in a run of eight, µs | The mean gap | The share in gaps over 0.5 ms | The whole share | The step |
|---|---|---|---|---|---|
| One batch at a time, as in 0.7.0 | 122 each | 130 | 0.2% | 8.9% | 1,454 ± 16 |
| Runs, as in 0.8.0 | 550, and then 38 each | 110 | 3.8% | 7.5% | 1,457 ± 12 |

**So nothing was lost: the time between steps fell, and the measure counted a lump.** The slowest rank's gap fell from 175 to 152 µs, which a step's noise hides. Runs of four would pass under the limit and gain nothing, so the runs stay.

## The storm

A clean `benchmarks.faults.storm` of 20 s on the quiet host, in three alternate runs, with each process's CPU time sampled.

| | 0.7.0 | This code |
|---|---|---|
| To the first step, s | 12.5, 12.8, 12.7 | 14.9, 14.9, 14.4 |
| A step, ms | 23.5, 23.7, 23.6 | 23.5, 23.5, 23.5 |
| From the last step to the job's end, s | 0.7, 0.8, 0.7 | 2.8, 2.6, 2.7 |
| The host's CPU, s | 129, 136, 135 | 117, 115, 113 |
| Of that, the program's | 8, in one process | 21, in four |

The 4 to 5% are a fixed 4 s. A program's [steps and stored calls each have a process](program-steps.md), which imports its libraries anew, and two more of those now come before training and one after. They also cost 13 s of CPU, which may be a part of what 0.8.0 added.
Executors and forkers now take less, and the watchers are gone, so the whole is 15% less. Storms with faults were not timed again.

## The program's CPU

On the busy host, `benchmarks.scale.row_service` took 0.19 and 0.21 cores for 64 and 256 ranks, with the 40 TB run's windows and the night's 62 million rows a second. That is the pace of a step of 8.4 ms, and the only part that grows with the pace.
Beside 64 real members that mostly slept, the reports, heartbeats, checkpoints and the rest took 0.06. **So the program needs about a quarter of a core at 8 ms,** or 0.45 if the rest grows with the ranks to 256. The half core at 23 ms came before
[two mends](step-listeners.md#the-programs-cpu-beside-256-ranks). These are two single runs added up, and not one at 40 TB. The rate at which the program starts tasks was not looked at.

## The `host` job

Submitted to a fresh cluster on the quiet host, with 7 epochs, in three alternate runs. All ended with the same weights.

| Seconds | 0.8.0 | This code |
|---|---|---|
| **From submission to the job's end** | 27.0, 26.1, 26.1 | 27.4, 26.5, 25.3 |
| To the first step | 7.0, 7.1, 7.1 | 7.9, 7.9, 7.2 |
| The steps | 17.7, 16.8, 17.1 | 17.5, 16.3, 16.0 |
| The last checkpoint, and the step that checks the rows | 2.3, 2.2, 2.0 | 2.0, 2.4, 2.0 |
| The share between steps | 7.0, 7.2, 6.6% | 8.4, 8.2, 7.8% |

The whole is no slower. The point between steps is what is left of the look. The first step came 0.8 s later in two runs of three, and we found no cause: the program's imports and plan make 2 to 5% more calls than on 0.8.0, and a member's set-up 8%, which is some hundredths of a second.
MPI was not run again.

## What stands in the way

- **On one host, the slowest rank's arithmetic.** Of a step of 1,457 µs it is 1,067, where the mean rank's is 806. The sum takes 148 after it, the slowest gap 152, and the user's update and audit the rest.
- **Between machines, what rows do to the other processes.** Real machines gave [1.13 times the step with no rows](paced-reads.md), in the slowest member's arithmetic. One host with a delay does not show that, so we doubt that it is the member's own work.
- **Each step of a submitted program takes a process of its own,** or about 2 s with its imports.
