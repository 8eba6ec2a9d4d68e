# Releases 0.2.0 and 0.3.0 on real machines

This was the manual's page at 91694ed. [Steps](steps.md) has later runs.

## Hardware and method

The nodes were shared virtual machines with AMD EPYC cores and 4 GB for each core. None was left out. The controller and the program
shared one more machine. Every machine had an identical copy of the logs in its page cache, so no figure here includes reading from a disk or S3.
Settings were the defaults: 0.3.0 encrypts its traffic, and 0.2.0 does not. The two releases ran in turn on the same machines.

All traffic went through tunnels that used the machines' own cores, with round trips of 1 to 2 ms. **That is far slower than a data centre's
network,** and it sets most figures here. The same run took up to twice as long in a slow spell, so compare only runs of one round.
The rounds against 0.2.0 ran both sizes at the same time, on separate machines.

The machines' image sets `OPENBLAS_CORETYPE=Haswell`, which keeps NumPy from using their AVX-512 units. It was left so, except where this page
says otherwise. Without it, the nightly model's arithmetic takes [30 to 40% less time](night.md#the-arithmetic-ran-on-the-wrong-kernel), with any release.

Set a cluster up as in [Deploying on many hosts](../docs/deployment.md). The benchmarks use the one that `DRUMLINE_ADDRESS` names. Every run below that finished had
each row once in each epoch, and all runs of one release and shape ended with the same weights.

## A terabyte on 48 machines

The machines had 8 cores and a 6 GB store each. 536 hard-linked copies of 1.9 GB make 1.0 TB of logs, and 2.0 billion rows of 154 GB.
Every step takes 524,288 rows. Each cell has the three rounds in order.

```sh
python examples/nightly/generate.py DATA --gb 2.15 --seed 23          # on every machine
python benchmarks/programs/link_copies.py DATA 536 --reference        # likewise
python benchmarks/programs/nightly_job.py DATA --copies 536 --workers 256 --batch 2048 --epochs 3
```

| | First step, s | Mean step, ms | Median step, ms | p99 step, ms | Peak in stores and on disk, GB | Whole job, s |
|---|---|---|---|---|---|---|
| 0.2.0, 64 workers, 1 epoch | 203, 209, 176 | 74, 72, 80 | 35, 32, 37 | 2,040, 2,130, 2,180 | 938, 958, 939 | 492, 486, 488 |
| **64 workers, 1 epoch** | 41, 45, 46 | 29, 31, 34 | 29, 30, 33 | 46, 48, 58 | 261, 261, 262 | 156, 166, 180 |
| **256 workers, 3 epochs** | 45, 47, 43 | 16.7, 14.1, 13.2 | 14.9, 13.4, 12.6 | 39, 25, 24 | 353, 353, 349 | 248, 215, 233 |

In the third run with 256 workers, a machine with eight members was destroyed halfway. Training stood still for under 8 s, and 20 GB of the logs
were read again, which is one machine's share. The run ended with the same bits as the other two. Its step figures are from after the loss.

| Target | Measured | Met |
|---|---|---|
| The first step twice as soon as 0.2.0's | 3.8 to 4.9 times | Yes |
| A peak of 2.5 times the rows | 2.3 times, against 6.1 | Yes |
| With 64 workers, a step twice as fast as 0.2.0's | 2.3 to 2.5 times by the mean, but 1.1 to 1.2 by the median | In the first epoch only |
| Its p99 under twice its median | 1.6 to 1.8 times | Yes |
| A step of 8.4 ms, on as many cores as help | 13 to 17 ms | **No** |

The mean of 0.2.0 is long because it stalls while the first epoch's rows are made. With 32 copies and three epochs, it does not: in one pair
of runs, the mean step was 36.6 ms against 31.7, or 1.15 times as long. The first step came after 9.7 s, and after 12.1 s with 0.3.0.

With 256 workers, the step waits for the slowest member's arithmetic, which takes about 5.4 ms where the mean member takes 2.9, and then
for the sum, which takes 4.6 ms. With no rows at all, those two took 10 ms in a calm spell, in which a whole run's mean step was 12.0 ms.
More workers need the slowest and farthest machines, and gain nothing. Even one member on each of 32 machines, with an eighth of the step's rows and
none to fetch, takes 8.6 to 9.5 ms. [The journal](night.md) has the profile.

### In a slow spell

These runs are of a later commit (38f9d81), on other machines of the same kind, with 256 workers and `OPENBLAS_CORETYPE` unset.
A step with no rows to fetch took 11.9 ms there, and each core scanned logs at under half the rate that it has in a cluster of four machines.

| Run | First step, s | Mean step, ms | Median step, ms | p99 step, ms | Whole job, s |
|---|---|---|---|---|---|
| 3 epochs, ended by a time limit at its last step, so its rows were not checked | 71 | 16.1 | | | |
| 1 epoch | 70 | 25.1 | 16.8 | 50 | 171 |
| 1 epoch, with a machine of eight members destroyed halfway | 65 | 17.0 | 15.7 | 41 | 150 |

The last two ended with the same bits, and the loss stopped training for under 11 s. The second waited for rows for a quarter of its time, up to 2.4 s at once.
The peak was 353 GB again. On four machines, this commit preprocessed 5 to 15% faster than the one in the table above.

## 18 GB on 32 machines

The machines had 4 cores and a 1 GB store each. `generate.py --gb 17.6 --seed 29` gives 36 million rows, and
`nightly_job.py DATA --workers 64` takes 21,860 steps of 512 rows a worker.

| | Whole job, s | First step, s | Mean step, ms | p99 step, ms | Whole job with a machine destroyed, s |
|---|---|---|---|---|---|
| 0.2.0 | 205, 172, 169 | 5.2, 5.0, 5.4 | 9.1, 7.6, 7.4 | 20, 16, 15 | 162 |
| **0.3.0** | 187, 193, 153 | 6.4, 5.8, 5.9 | 8.2, 8.5, 6.6 | 18, 17, 13 | 151 |

**The target of 1.75 times 0.2.0's speed is missed.** The rounds give 1.09, 0.89 and 1.10 times, in a slow spell. Six
[earlier pairs](night.md#the-final-rounds) gave 1.05 to 1.25 times, and as little as 106 s. Four fifths of such a small step is the
network's round trip, and the step was [1.24 to 1.43 times its floor](exchange.md#light-steps-64-workers-of-512-rows).
After the loss, training stood still for under 3.4 s, and under 2.9 s with 0.2.0, whose run began with one machine fewer.
One run in the slow spell above took 8 to 18 ms a step, and was stopped after about 280 s, shortly before its end. 0.2.0 was not run beside it.

## Measured only on 0.2.0

These ran on 32 machines of 4 cores and up to 14.5 GB of logs, without encryption. A 33rd machine, whose host often took half a core from it, was left out.

### Preprocessing

The command is `nightly_job.py DATA --epochs 0`. Efficiency is the median rate for each machine, against 8 machines'.

| Machines | Logs | Runs | Seconds: median, range | Efficiency |
|---|---|---|---|---|
| 8 | 3.6 GB | 6 | 2.71, 2.59 to 2.96 | |
| 16 | 7.2 GB | 5 | 2.88, 2.69 to 2.96 | 94% |
| 32 | 14.5 GB | 6 | 3.27, 3.02 to 3.35 | 84% |
| 8, one of them stopped for 90 ms in every 100 | 3.6 GB | 4 | 3.96, 3.63 to 4.09 | |

### Faults

These faults struck two runs of the nightly job. Both ended with the clean run's bits.

| Run | Fault | What happened |
|---|---|---|
| 116 s | Power loss on all 32 nodes, dropping unsynced writes. Checkpoints were about a second apart | Every row was made again, and it resumed after 5.9 s, about a second's steps back |
| 123 s | Power loss on all nodes during preprocessing | The logs were read again |
| | Two nodes and the leading controller cut off for 7 s | Another led after 2.5 s. The gang resumed after 9.2 s, when the link was back |
| | 2 ms added to every packet that the nodes sent, for 14 s | No restart |
| | One disk held to 20 operations a second | No restart |
| | Power loss on all three controllers | No restart |

### 300 machines

Each had a node of one slot: 269 machines had one core, and 31 had four. A gang of 64 trained on 3.6 GB for 8 epochs.

| | Whole job | First step | Median step |
|---|---|---|---|
| Clean | 37, 42 s | 7.8, 8.0 s | 11, 14 ms |
| With a machine destroyed that held a member and a copy of the checkpoint | 43 s | 7.6 s | 10 ms |

All ended with the same weights. The loss stopped training for under 3.5 s, and no other node was dead after any run. `drumline
status` took 0.8 s. Steps are slower than on 32 machines, probably because a member shares one core with its node and its tunnel.
