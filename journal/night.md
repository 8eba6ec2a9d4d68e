# The night at full size

Placement, the exchange, the loader and moves were each built on a quarter of `night`. This is what happened when they first met
on all of it: 48 shared virtual machines of 8 cores, a head of 4, TLS on, 1 TB of logs, and 524,288 rows a step. Some trials used
a quarter or a sixteenth of the logs. Each figure is one run, and equal runs differed by a tenth.

**A later epoch's step is 10 to 11 ms against a target of 8.4.** With no rows at all, the same members take 10.

## The roofline of a step

Every member timed every step. These are 256 workers of 2,048 rows on 32 machines, in a third epoch.

| | ms |
|---|---|
| The mean member's arithmetic | 2.9 |
| That of each step's last member | 5.4, of which 4.8 is CPU time |
| Its update, audit and batch | 0.5 |
| The sum alone, called in a loop | 4.6 |
| **The floor: the arithmetic and the sum, with no rows** | **10.05** |
| **The real step** | **10.26** |

A sum of 4 bytes took 3.5 to 4.5 ms in another run, where 42 KB took 4.5 to 5.3. Least round trips were 0.6 to 1.5 ms. So the sum
waits for the latest of 32 machines and their tunnels, and hardly for bytes. On 32 machines of 4 cores it [had taken](exchange.md) 2.3 to 2.7 ms.
We did not time plain sockets here.

Our earlier floor of 5 to 6 ms was wrong because it took one machine's pace for steady. The last member is slow in CPU time, which
points to the neighbours on its host. A machine's mean arithmetic for 8,192 rows was 11.7 ms in one run, and 17.7 half a minute later.

## How many workers

| Workers | Machines | Mean step in later epochs, ms | The last member's arithmetic | Its wait for the sum |
|---|---|---|---|---|
| 192 | 24 | 11.8, 13.1, 12.8 | 7.4 to 7.6 | 4.0 to 5.0 |
| 224 | 28 | 11.0 | 6.8 | 3.7 |
| **256** | 32 | 11.0, 10.9, 10.1, and 10.1, 10.3 | 5.4 to 6.6 | 4.0 to 4.3 |
| 320, while routes took turns | 40 | 14.9, 11.4 | 4.8 to 6.1 | 6.1 to 8.2 |
| 384 | 48 | 11.6, 11.3 | 4.5 to 4.8 | 6.1 |

Beyond 256 the gang needs the worst and farthest machines, and the sum loses what the arithmetic gains. With 384, no slot is left to
make rows, and the first epoch stopped three times for 3 s.

## What was tried on the step

Variants of the exchange took turns every 32 steps in one gang of 256. None was clearly better, so nothing changed.

| As it is: 3 hubs | 1 hub | 2 | 5 | 8 | All poll | Leaders poll | Hubs poll | Nobody polls | No binding to cores |
|---|---|---|---|---|---|---|---|---|---|
| 10.3 | 10.5 | 10.2 | 10.8 | 11.2 | 15.2 | 11.6 | 12.3 | 11.7 | 10.2 |

With 64 workers of 8,192 rows, the mean member computes for 12 to 15 ms, and the last for 22 to 29.

| Tried | Mean step, ms |
|---|---|
| Up to eight members on a machine, **four**, and two | 33.5, **26.6** and 27.0. The model now charges for more than four. Other runs with four took 25.6 to 31.8 |
| A member changes cores after every step, or after a slow one | 30.1 and 29.8, against 29.3 |
| Huge pages for the heap, on every second rank | Their arithmetic took 12.8, and the others' 13.0 |

### Choosing machines by their batch tasks

We built this (82dd9c2) and removed it. A machine's task times correlated 0.6 to 0.8 with its members' arithmetic. In a replay, the best 32 of 48
by those times cut the last member's from 4.8 ms to between 3.8 and 4.5. But real gangs of 256 took 10.75 ms, and 11.7 with the tasks weighed more
heavily, against 10.1 to 11.0 without. Fast machines that were farther away came in, and some that had been fast turned slow. With 64
workers, four runs with it took 25.6 to 29.7 ms, and one without took 30.7. That is too little to settle it for heavy steps.

A move that blames machines by their members' own times was not tried. It is the next thing for heavy steps, if slow spells outlast a move.

## Sound nodes were declared dead

The first run lost three nodes to silence, each about 20 s into a generation. A gather dialled whenever no connection to its source was
idle. Eight members, with six gathers each and 16 sources at once, can ask for hundreds of dials together. The store kept only 128 idle
connections, and a handshake took 3 ms of the node's loop at each end.

The deaths did not recur, so their cause is inferred. With a watchdog in each node, five loops stalled for 0.5 to 0.7 s in five runs,
and the one stack that was caught was in a handshake. No whole machine stalled. The three that died had just been started, and one was later seen losing a
tenth of its time to its host.

Gathers now share two connections to each source, at most 16 dials are under way, and 1,024 connections are kept. Gathers that queue for a
silent source fail together. In the next two runs no loop stalled for 0.5 s.

| 256 workers, a quarter of the logs | Before | After |
|---|---|---|
| From the last member's start to the last first batch | 4.1 and 4.1 s | 1.2, 2.7 and 3.1 s |
| The first epoch's mean step | 17.9 and 24.0 ms | 11.9, 12.0 and 12.5 ms |
| Its longest step | 2.4 and 6.0 s | 0.14 to 0.19 s |

We had blamed executors on the members' cores for those waits, and then the driver's assigning of rows. That takes a fifth of a core.

## A slow start

Members took 9 to 13 s to start. Over half of the driver's time went to handshakes, four for each member. The machines' OpenSSL was set to prefer
P-384, and a handshake took 6.2 ms for both ends, against 1.3 with P-256 or X25519. The handshake [has since changed](encryption.md), and 64
members then reached their first step in 2.4 s instead of 6.1.

Two things had assumed a small gang:

- **Checkpoints.** The first snapshot waited for all those handshakes, and its cost set the next interval, once to 75 s. The second snapshot now
  comes within 10 s, unless its bytes need longer. Later ones come every 6 to 13 s, which is what 0.6% of the time buys with 256 ranks.
- **Moves.** A start was priced at 0.2 s, and a trial was judged by 0.15 s of steps, while its nodes were still reading ahead. Both now grow with the gang.

## The whole job

Three epochs of 1 TB on 256 workers. Both runs ended with the same weights. The second has all of the changes above.

| | Before | After |
|---|---|---|
| Whole job | 244 s | 187 s |
| First step | 52 s | 40 s |
| Nodes declared dead | 3 | 0 |
| Mean step in the last generation, and its p99 | 12.2 and 25.8 ms | 12.0 and 21.9 ms |
| Peak in stores and on disk, for 154 GB of rows | 358 GB | 353 GB |

After the changes, a step took 13.4 ms in the first epoch and 11.1 in the others. In the first, every row crosses the network, and nodes spill shuffle outputs
to make room for their copies. No machine was killed in these runs, and the longer trial of a move was not run on real machines.

## The final rounds

[Another entry](machines-0.3.0.md) has the three rounds. `night` ran on 252857e, and its run with a destroyed machine on c0b2fff. `machines` ran on 01c1e1b.
All five full runs with 256 workers, on four commits, ended with the same weights.

- **We gave 0.2.0 one epoch, not three.** We had planned on its 124 s and 40 ms from half the size. At a terabyte it took about 200 s, and then
  stalled for 2 s at a time while rows were made. Three rounds of three epochs would not have fitted the machines' budget. So the ratio of the
  means, 2.4, is that of a first epoch. The medians differ by only 1.1 to 1.2, and they are the better guess for later epochs.
- **The rounds met a slow spell, perhaps of our own making.** We ran both sizes at once to save time, 520 cores in all. The step of `machines` went from
  4.5 ms to 8.5 within 40 minutes, and 0.2.0's from 5.6 to 9.1. Yet `night`'s step was still 13.2 ms once the other cluster was gone, against 12.0 earlier.

These six pairs of `machines` came earlier, on the same machines, and are seconds for the whole job.

| | 8fdbf9b | | | With the new handshake | | |
|---|---|---|---|---|---|---|
| New | 121 | 110 | 106 | 107 | 136 | 152 |
| 0.2.0 | 127 | 121 | 132 | 127 | 145 | 171 |

The probes that set the target of 1.75 had found 0.2.0 at 177 s on machines that differed threefold, so placement had much to gain there. These
machines were more alike, 0.2.0 began at 121 to 132 s, and placement gained a sixth. With four machines made busy, it gave 4.9 ms a step against 21.1.

## A second look at the floor

We suspected that eight members on a machine cost 2 ms in wake-ups, since the sum had taken 2.3 to 2.7 ms on 32 machines of 4 cores and 4.6 on
machines of 8. So we ran the real collectives and the nightly model, with no rows and no runtime, in chosen layouts on 48 fresh machines of 8 cores.
Their least round trips were 1.4 to 2.6 ms, and 4.3 for one. Ways of waiting took turns every 24 steps. Each cell is one run's mean, in ms.

| Machines × members | Rows each | Step | With all polling | Mean arithmetic | The slowest's | The sum alone |
|---|---|---|---|---|---|---|
| 32 × 8 | 2,048 | 12.3, 12.0, 11.7 | 13.3 | 3.0 | 5.7 to 5.9 | 6.8 |
| 32 × 7 | 2,340 | 13.2 | 12.2 | 3.5 | 6.9 | |
| 32 × 6 | 2,730 | 13.1 | 12.3 | 4.0 | 6.7 | |
| 48 × 4 | 2,730 | 14.0 | 13.5 | 4.1 | 8.0 | 7.5 |
| 32 × 4 | 4,096 | 17.5 | 15.6 | 5.9 | 11.7 | 6.1 |
| 16 × 4 | 8,192 | 22.2 | 21.1 | 11.6 | 18.5 | |
| **32 × 1, an eighth of the step's rows** | 2,048 | **9.5** | **8.9, 8.6** | 2.8 to 3.0 | 4.3 to 4.8 | 5.2 |

**The guess was wrong, or at least too large.** One member on each machine, with seven idle cores beside it, an eighth of the work and no rows to fetch,
still misses 8.4 ms. A sum of 4 bytes among those 32 took 4.9 ms. So the network's slowest message sets the sum, and not our wake-ups or bytes.
A member's arithmetic also took the same for each row with one, four or eight members on a machine, so spreading a gang gains nothing here.

| Tried | Result |
|---|---|
| A thread at `SCHED_IDLE` spins on each core, so that no virtual core halts | Much worse: 19 to 21 ms against 12, and 12.9 against 6.8 for the sum alone. Perhaps the host's network thread needs those cores |
| Keep the 32 machines that were least often late in a gang on all 48 | 15.7 against 12.0. Seconds later, the host took an eighth of one chosen machine's time. The best 24 gave 11.6. Lateness does not last long enough to move for |
| Six of a machine's eight members poll, and two sleep | 11.4 against 11.7 with no rows |
| Members poll wherever a machine has a core to spare | It won all nine comparisons with no rows, by 4 to 20% |
| **The same two, with real rows,** on 12 machines | **They lost.** With 96 workers of 2,048 rows, the median was 12.1 to 12.8 against 11.3 when four, six or seven polled. With 32 workers of 8,192 rows, it was 27.0 against 26.0, and 16.5 against 15.3 with the faster BLAS below. So the rule stays |

On those 12 machines, the median step was 8.8 ms in the first epoch, 8.9 in the next two, and 8.9 in a loop after them that took no rows. The loader has nothing left to give.

### The arithmetic ran on the wrong kernel

The mean arithmetic was over twice what these processors can do. The machines' image sets `OPENBLAS_CORETYPE=Haswell`, as a guard for older builds
of OpenBLAS, so every figure above used AVX2 on processors that have AVX-512. We had tuned around it for a whole release without asking the library which kernel it ran.
With the variable unset, NumPy chooses its SkylakeX kernel, and the matrix products take half as long.

| On 12 machines, with real rows | Mean arithmetic, as the image is | Unset | Median step, as the image is | Unset |
|---|---|---|---|---|
| 32 workers of 8,192 rows | 15.0 | 9.1 | 26.0 | 15.3 |
| 96 workers of 2,048 rows | 3.1 | 2.2 | 11.3 | 10.7, and 8.9 a minute later |

This is the machines' setting and no gain of ours: 0.2.0 profits too. Drumline does not override it, since an operator may have set it to get equal bits
from unequal processors. Comparisons between releases keep the image as it is. Aligning arrays to cache lines made no clear difference with either kernel.

## The last runs, and what they could not show

The final code ran on 48 fresh machines with the kernel set free. We hoped for about 9 ms, and [got 16](machines-0.3.0.md#in-a-slow-spell), with a first step after
65 to 71 s in place of 41 to 47. The shuffle had changed since the earlier rounds, so this could have been a regression.

| Check | Earlier code (2be1250) | Final code |
|---|---|---|
| Four machines with the same logs for each as in `night`, preprocessing only, in turn | 45.3 and 44.1 s | 42.1 and 42.4 s |
| The same machines on the terabyte's splits of 110 MB, for 25 s | 15.0 M rows/s | 16.5 M rows/s |
| That for each core | 0.47 M | 0.52 M |
| For each core of the 48 machines | | 0.16 to 0.21 M |

So the code had not become slower for a machine. We take it that the hosts were short of cores, but a cost that shows only among 48 machines is not ruled out:
the earlier code was not run on those. With a sixteenth of the logs, the same gang took 12.1 ms with rows and 11.9 without, of which the last member's
arithmetic was 3.9 and its wait for the sum 5.4. Why the full size took 4 ms more was not profiled. The faster kernel did shorten the slowest arithmetic from
about 5.8 ms to 3.9, and the network took it back.

Two mistakes cost runs. We gave the three-epoch run a time limit from the earlier pace, and it struck during the final checkpoint, so that run was never checked. And the
repeat of `machines` was sized for a step of 6 ms. It took 8 to 18, and the machines' budget ended before the run did, with 0.2.0 not yet started.
