# The step of 0.9 on 48 machines

**Questions.** One host has no tunnels, no 32 teams at a hub, and no machines that are robbed in spells. So it cannot say:

1. Is the step of 64 workers with pieces and real rows within 1.3 times bare sockets on the same fleet, and how far below 0.8.0's?
2. Do replicas bring it below bare sockets while the fleet is robbed?
3. Where does the time of `night` go, before and after?

**It is 1.47 times bare sockets, and a fifth below 0.8.0's, on calm machines. On robbed ones it is no shorter than 0.8.0's. With replicas it is 0.9 to 1.0 times bare sockets there.**

All runs are of 28018e6d, on one fleet of 47 shared machines of 8 cores, and one for the controller and the program. Their hosts stole about 1%, and round trips took 0.7 to 3 ms. One core's arithmetic for a step took 1.8 to over 5 ms, by the machine.
Turns had 505 million real rows, a fifth of them kept at home, and 64 workers of 4 slots on 32 machines. Bare sockets have no rows or encryption, and got the best machines by a ranking just before. Runs of equal length had equal bits in every design and release.

## Calm

Mean ms, in alternate turns of about 10 s:

| | Three rounds | Over bare sockets |
|---|---|---|
| Bare sockets on 32 machines | 8.82, 8.95, 8.99 | |
| On 16 | 11.0, 11.7, 11.5 | 1.28 |
| 0.8.0 | 14.9, 17.9, 15.7 | 1.81 |
| [The piece loop](piece-loop.md) and [the relays' turns](relay-turns.md), with helpers | 14.3, 15.3, 15.6 | 1.69 |
| **With [lockstep](lockstep.md) too** | **12.3, 13.6, 13.4** | **1.47** |

Single longer turns gave 13.9 ms with 4 slots, and 15.6 for the range `(1, 8)`, which is placed on 16 machines. So that placement lost here. It won on the really robbed fleets before, and 16 of the user's machines have as many cores as 32 of these, so it stays.
The range with `replicas=2` took 21.3 ms. Its members did all their pieces themselves, by their CPU time, so give replicas a fixed width.

## Robbed

The hosts stayed calm, so we imitated them. Each machine was robbed in a tenth of its spells of 20 s: a real-time process then took half of each core, in bursts of 3 ms. That also holds up the tunnels. It is not a real host, and it ignored the ranking.

| Turns of 10 to 40 s | Three rounds |
|---|---|
| Bare sockets, on the better of 16 and 32 machines | 19.4, 22.4, 21.3 |
| The same with twins and two sets of hubs, on 32 | 11.5, 10.4, 11.5 |
| 0.8.0 | 19.7, 17.0, 23.1 |
| This code | 24.8, 22.0, 22.2 |
| **With 2 slots and `replicas=2`** | **19.5, 19.8, 19.0** |

This code seemed slower than 0.8.0, so we took it apart in turns of 50 s:

| | Two rounds |
|---|---|
| 0.8.0 | 23.5, 22.5 |
| This code | 21.9, 22.8 |
| Without lockstep | 25.4, 26.9 |
| Leaving a slow machine after 2 s and not 5, with no growing patience | 18.8, 20.9 |

**Lockstep gains 14% here too, and [the simpler rule for moves](leaving-slow-machines.md) seems to give that back.** We had taken frequent moves to gain nothing, since 293 of them did not at 40 TB. Against spells of 20 s with 15 free machines, they gained about a tenth.
The eager rule was not kept. It has two turns behind it, against imitated theft, and it would bring back the [moves without end](bugs/a-gang-kept-moving-with-no-gain.md) in shorter spells. Counting only the tries that gained nothing is the next thing to time.

## Where the time of `night` goes

1 TB of logs in the page cache, submitted, with each epoch's rows checked. The runs took turns in the order old, new, new, old, new, old.

```sh
python -m benchmarks.machines.run night DATA --workers 64 --slots 4 --pieces --epochs 1 --trace FOLDER
```

| | 0.8.0 | This code | The limit |
|---|---|---|---|
| To the first step, s | 32.3, 33.5, 33.5 | 32.1, 33.4, 31.6 | Not counted |
| The first epoch's step, ms | 14.9, 15.2, 13.3 | **17.0,** 12.4, 12.8 | 4.2: 2.25 of arithmetic on 256 cores, a round trip of 1.3, and 42 KB each way |
| The second's, in the first pair | 12.9 | 11.7 | 4.2 |
| The whole, with two epochs; with one, s | 141; 94.3, 86.9 | 145; 83.6, 83.7 | |
| With a member's machine destroyed, s | Not run | 94.6, with the same bits and a gap of 8.5 | |

In the first pair the stores also filled and spilled, to keep rows for the second epoch. We did not find why that run of this code was the worst.

The phases are of the first pair, in seconds from the program's start, with 0.8.0's before each slash. Shares are of all cores, up to the 90%. No phase waited for a disk.

| Phase | Start | Half | 90% | Last | Computing | Sending | Waiting | For what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Scan | 1.0 / 0.8 | 8.1 / 7.5 | 8.1 / 7.6 | 8.2 / 7.7 | 77 / 81% | 3 / 2% | 21 / 16% | Mostly a task | Machines up to 1.3 times slower |
| Split the buckets | 8.5 / 8.0 | 15.9 / 15.7 | 16.2 / 16.0 | 16.5 / 16.2 | 48 / 46% | 21 / 20% | 30 / 30% | Parcels | Likewise |
| Pair the stops | 10.2 / 9.9 | 17.1 / 17.0 | 17.3 / 17.5 | 17.4 / 17.8 | 51 / 47% | 19 / 18% | 28 / 31% | Parcels | Waiting for others |
| The history | 17.8 / 18.2 | 19.3 / 19.6 | 19.5 / 19.7 | 19.7 / 20.1 | 56 / 55% | 4 / 5% | 39 / 39% | Tasks and blocks | Waiting for others |
| Merge it, in five stages | 19.7 / 20.1 | | | 22.0 / 22.4 | Under 15% | Under 6% | Over 80% | The stage before | Too few tasks |
| The rows | 22.1 / 22.5 | 28.0 / 27.9 | 28.3 / 28.4 | 28.4 / 28.7 | 68 / 69% | 3 / 3% | 28 / 27% | Tasks and blocks | Slower machines |

The step's times are mean ms since a rank got the last sum. A member counts as ready when it begins to wait for the next.

| | 0.8.0 | This code |
|---|---|---|
| The update and the rows, in the mean rank | 0.39, 0.47, 0.43 | 0.43, 0.46, 0.46 |
| Its call, up to the wait | 5.1, 5.6, 5.4 | 4.5, 4.6, 4.5 |
| Half of the ranks are ready | 5.3, 5.8, 5.6 | 4.8, 4.9, 4.8 |
| 90% | 6.6, 7.7, 7.2 | 6.0, 6.3, 6.4 |
| The last | 8.4, 10.6, 9.4 | 8.1, 8.4, 8.9 |
| The shortest wait for the sum | 4.4, 3.8, 3.4 | 3.1, 3.5, 2.9 |
| The step's median | 12.5, 14.2, 12.6 | 12.3, 11.6, 11.8 |
| Its p99 | 36, 30, 25 | 44, 25, 27 |
| Steps in which one of five machines was last | 53, 71, 58% | 65, 62, 74% |

## The gauge

Three machines of 4 cores on a quiet host, with imitated theft, in three alternate runs of 0.8.0 and d89790c9. [The imitation had one more line](lockstep.md#what-it-gains).

| | 0.8.0, ms | This code | Over the script: before; after |
|---|---|---|---|
| Calm | 7.35, 7.53, 7.23 | 6.28, 6.42, 6.24 | 1.41; 1.28 |
| Robbed | 16.6, 16.5, 15.6 | 15.4, 14.5, 15.2 | 1.34; 1.24 |

That is 14% and 7% off the step, and misses the target of a fifth. Three earlier runs of b35c9e73, on a noisier host, gained only 7% and 10%, and one calm pair lost.

## What stands in the way

1. **The slowest machine: 3.6 ms from half of the ranks to the last.** Five machines of 32 are last in two thirds of the steps, and the gang keeps any that is under 1.5 times as slow. Bare sockets got the best 32.
2. **A call takes 4.5 ms, where its arithmetic is about 2.5 on the usual machine.** About 0.7 ms are [the call's start, the digest and the probe](lockstep.md#what-is-in-the-way). The rest was not traced. A rank's 16 pieces are shared among its own 4 slots only.
3. **The sum takes 3 ms even for the last rank,** on a round trip of 1.3. The tunnels use the same cores as the pieces.
4. **Replicas stop for about 250 ms, every second or two on a robbed fleet.** Their median step is 15.3 to 16.3 ms, and bare twins take 11. The pause is as long as the driver's tick and about as TCP's first resend. We did not find which it is.
