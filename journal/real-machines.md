# Real machines: what the network changed

This entry covers 0.1.0 and 0.2.0. Since then, [the exchange](exchange.md) uses hubs for vectors of any size, rows are
[compressed and kept](row-traffic.md), and gangs [avoid slow machines](placement.md). A hand is now called a shuffle buffer.

Until these runs, every Drumline cluster had been on one host. [Another entry](machines-0.3.0.md) has the
current figures and the hardware. Figures here are single runs on shared virtual machines, and the same case
varied by a tenth or more within minutes.

We expected bugs in addressing, start-up and recovery. The first job ran unchanged, and so did power loss and a
partition. A destroyed machine showed one: the program blamed an innocent member, whose lease the abort had ended.
Waiting briefly for the controller's cause did not cure it. Now [the cause travels with the lease's end](restarts.md), and three
destroyed machines in a row were named rightly.

What did change was where the time goes.

## 1. Six rounds of all-reduce were the whole step

A round trip took 1.5 ms, against 15 µs on loopback. With a gang of 64, `baseline` spent 91% of a 13 ms step in
the all-reduce, with the cores mostly idle. A round of pairwise exchanges ends with its slowest pair, so it cost
about 1.4 ms, not half a round trip.

`benchmarks/network/schedules.py` (ce98a84, "Compare all-reduce schedules on a real network") tried the alternatives over
plain sockets. 42 KB, 32 ranks on 16 machines, mean ms:

| Between machines | Its name there | Polling | Blocking |
|---|---|---|---|
| Four rounds of pairs, as we had | `s2-x2-x2-x2-x2` | 6.1 | 7.6 |
| Two rounds in groups of four | `s2-x4-x4` | 5.2 | 5.4 |
| One round, all to all | `s2-x16` | 7.7 | 7.0 |
| Scatter to all, and gather from all | `g2-s16` | 7.1 | 6.6 |
| A tree of two levels, up and down | `g2-g4-x4` | 8.6 | 9.1 |
| **Everything to one machine and back** | `g2-g16`, `s2-g16` | 4.7, 4.9 | 5.9, 4.1 |

The guess was that all-to-all would win, with the fewest rounds and an even load. It lost. It sends the most
packets, each passes through a tunnel process, and the slowest of hundreds of messages sets the time.

So small vectors now go to hubs (`training/collectives/hubs.py`). In the product, 64 ranks on 28 machines, ms:

| | 42 KB, blocking | Polling for 2 ms | Polling throughout | 4 bytes, polling for 2 ms |
|---|---|---|---|---|
| Pairs | 8.8 | 8.4 | 7.6 | 5.9 |
| One hub | 6.9 | 5.9 | 5.7 | 3.5 |
| **Two hubs** | 4.9 | 4.9 | 4.8 | 3.6 |
| Four hubs | 5.9 | 6.2 | 5.7 | 4.3 |

A hub adds in the same tree as the pairs do, so the bits are those of `baseline`, which took 276 s for the job. With
hubs, and the other changes since, three runs took 161, 180 and 164 s. A hub's work grows with the gang,
which on a fast network would cost more than the rounds that it saves. So members ask the kernel for their links'
shortest round trips when they connect, agree on the mean, and use hubs only if they pay. Gangs on fewer than
eight hosts skip even that question. Where the choice turns was not measured: we had only this network and loopback.

One trap: a rank that makes another call than the rest would wait for its partner while they wait for the hub, and
nobody would see the mismatch. So with hubs, every call passes through the first hub, and large ones then go on in pairs.

## 2. Polling

Polling for 2 ms was about as good as blocking or a little better, on an idle network. We tried polling for eight
round trips (8a350ba, "Use fewer hubs, and poll for a few round trips"). It saved up to 0.4 ms of an idle
all-reduce. But while rows streamed at full rate it delivered 42 MB/s a worker, against 44 with 2 ms and 47 with
none, so it was removed. The 2 ms stay, at a cost of about 6% in that case.

## 3. Rows arrived at half the network's rate: a wrong diagnosis

This section is what we believed for 0.1.0. Section 7 has the cause.

The network carries 184 MB/s to each of 56 workers, and 119 to the slowest, but the loader delivered 39 to 49
of the 75 MB/s that is wanted. The node's process was 28% busy, and members spent under 1 ms a step on their
batches. The time shows in the all-reduce, which grows from 5 to 13 ms. All ranks fetch their next 2 MB at the same
step, so we guessed that the gradients wait behind those bursts.

| Tried, at 8,192 rows a step | MB/s a worker |
|---|---|
| As it is | 44 |
| Reading 12 hands ahead, not 4 (blocking: 47 before) | 35 |
| A gradient of 4 bytes (blocking: 47 before) | 53 |
| Asking 2 stores at once, not 16 | 49 |

The last is within the noise, and would slow any read that latency limits, so it was not kept. More reading ahead
only made the bursts larger.

**That guess does not explain the miss: with no all-reduce in the steps, the rate is the same.** The all-reduce is where
the ranks wait for whichever of them is short of rows. We saw this while trying pacing, on 1980d3c with throwaway switches,
62 workers and 31 machines. The variants took turns in one job, for four epochs each with the first not counted and a
barrier after each. Every epoch's rows were checked. Figures are MB/s a worker. Those in brackets fell in a spell in which
everything ran at about half speed. We did not find its cause, and they compare with nothing.

| Variant | First turn | Second turn |
|---|---|---|
| As it is | 47 | 50 |
| No all-reduce | 48 | 45 |
| A gradient of 4 bytes | 45 | 50 |
| A hand's requests spread over the time that a hand lasts | 46 | 52 |
| Spread over twice that | 44 | 46 |
| At most 4 requests in flight for a node | 39 | 31 |
| At most 8 | 41 | 50 |
| At most 16 | 53 | (28) |
| At most 8, and the stores in random order | 51 | (27) |
| Ranks ask for their next hands at different steps | 41 | (26) |
| `SO_MAX_PACING_RATE` of 10 MB/s on each store connection | 41 | (24) |
| The same, 30 MB/s | 43 | (24) |
| `SO_RCVBUF` of 32 KB, set after connecting | 45 | (23) |
| No polling | 43 | (30) |
| Spread, random order and no polling | 52 | (32) |

Packets here hold 60,000 bytes, so a 64 KB run is two of them, and the kernel has little to pace. Next we tried larger
runs, in two alternating jobs for each row. These change the order of rows, and so the weights.

| Hands | As it is | At most 4 requests | Spread, random order and no polling |
|---|---|---|---|
| 2 MB in 32 runs, as now | 48, 52 | 35, 35 | 53, 56 |
| 2 MB in 8 runs | 48, 52 | 49, 51 | 56, 53 |
| 8 MB in 32 runs | 50, 55 | 51, 60 | 57, 59 |

An earlier job with 8 runs, at the end of the slow spell, gave 34 and 35 as it is, 34 and 38 with no all-reduce, 31 and 35
spread, and 40 and 47 with at most 3 requests.

Nothing came near 75. The last column gains about a tenth, which is also the drift, and it gives up the polling that
one host needs. So nothing was kept.

`benchmarks/network/sockets.py` flatters the network: it streams to three partners, and gave 176 MB/s here, with 93 for the slowest rank. Over
plain sockets in the loader's pattern, with each rank asking every other machine for one piece after another, the slowest
rank got 99 and 97 MB/s with pieces of 64 KB, 125 and 137 with 256 KB, and 99 and 144 with 1 MB. So the loader reaches
half of what its pattern allows. One suspect is untested: every hand needs nearly every store, so the busiest sets the
pace, and in the nightly job the fullest store held 1.4 times the mean, shuffled rows included.

## 4. Copies of the input

Planning these runs showed a wrong answer. A file with another modification time was accepted as a copy if its size
matched and the host had another name. So a lookup table with one corrected digit was read stale, silently, and cloned
hosts with one name refused good copies.

| Option | |
|---|---|
| Demand equal times | Safe, but `cp` and `scp` do not keep them |
| Compare a few samples | Misses a correction in the middle |
| Hash all input when listing it | Every job pays, also on a shared file system |
| **If only the time differs, compare the bytes that were read with the program's copy** | Exact, and free when times are kept. Otherwise the program's host reads the input once, and says so |

## 5. Nothing had tested an fsync

Killing a process keeps the page cache. `tests/faults/test_hardware.py` now gives each machine an ext4 image, and
after a power loss mounts only what had reached it. With the node's fsync removed, the job there never resumes
and the test fails.

## 6. No gain seen from the C loop

On a second set of machines, 1980d3c took 217 s for the job on 31, and 184 s on 32 with a loss, against 161 to 180 s for the
older code on the first 28. Round trips were alike, at 1.6 ms against 1.5. The slowest rank's stream was 93 MB/s against 119,
and within the clean run the mean step drifted from 12 ms to 9. The second run shared its first minutes with the set-up of 86
more machines. So the machines are the likely cause, but the two versions never ran side by side, and a slowdown in the code
is not ruled out. (On a third set, one commit took from 108 to 140 s within the hour, so drift of that size is usual.)

## 7. The rows were never late: the step was

Section 3 cleared the all-reduce because taking it out changed nothing. But **a step with no collective call gets a barrier,** so
that variant still had a round trip in every step. We found this by timing the loader's own waits, which we had not done: 0 to 3%
of the time. 75 MB/s means a step of 8.3 ms, and the question was why steps took 10 to 11 when the all-reduce alone took 4.

Each rank's steps, with 54 workers on 27 machines, showed four things.

| Seen | Cause | Change | Gain |
|---|---|---|---|
| A step of 25 to 35 ms twice a second, in which no rank computed | Each snapshot's `all_gather` took twelve pairwise rounds. The pace left waiting out of a snapshot's cost, so it saw none of this | Small objects pass through a hub, and the pace counts the shortest wait (4cd84ec) | About 5% of the time; not isolated |
| Steps of 4, 4, 10 and 14 ms in a cycle | All ranks fetched 2 MB at once | The node spreads a hand's requests over the time between hands (a47d137) | 3 to 9% in six comparisons |
| The slowest rank spent 2 ms between all-reduces | Copying the next batch | It is made while the hubs' answer is on its way (3408d97) | 0 to 5% in six comparisons |
| One store sent 237 MB/s, and the mean was 128 | Fast machines make more blocks | No node gets over 1.1 shares, unless the gang is waiting (5f9c13c) | 3% on average over seven pairs of jobs, from -5 to +10 |

Smaller ones: six hands ahead in place of four gave 3% in one comparison, and fetching two hands in one request about 1% in each of six.
Together they took 51, 58 and 61 MB/s to 73, 71 and 78. Section 3 had tried spreading and dropped it, because one gain of this size
is lost in the drift. What made them visible was to let variants take turns every four epochs inside one job, and to record each
machine's stolen CPU time beside every figure. One machine, on a crowded host, held the whole gang to 40 to 65 MB/s until we left it out.

The main job gained little: its p99 step fell from 19–26 ms to 12–15, and its whole time stayed level at a mean of 119 s.

Tried, and not kept:

| | Result |
|---|---|
| 1, 2, 3, 4, 6, 8 or 12 hubs; 42 KB, idle | 5.4, 4.0, 4.0, 4.1, 3.9, 4.0 and 4.4 ms. We had guessed that a hub's link was the limit. It is the slowest of 32 messages, twice |
| Other machines as the two hubs | 3.8 to 4.3 ms |
| Spreading over the whole gap, overlapping the next read | 74, 79, 74, 83 and 55 MB/s, against 78, 76, 79, 76 and 76 |
| The node as `SCHED_BATCH` | 74 against 77 |
| Hands of 1, 4 or 8 MB, before pairing | 46; 84 and 81; 78, against 72 and 77. They change the order of rows, so they need a new version of the plan. 4 MB is the next thing to try |
| A gradient of 4 bytes, to find the limit | 81 against 77 |

### Polling, again

This is a real trade-off. Polling keeps a member's core awake, and takes it from the node and the tunnel.

| Polling for | Step of 512 rows, with the model | Delivery at 8,192 rows |
|---|---|---|
| Nothing | 5.71 ms | 77 MB/s |
| 0.3 ms | 5.71 | Not compared |
| 2 ms | 5.50 | 76.5, and up to 4 less than with none in four later comparisons |
| 20 ms | 5.30 | 62 |

We first chose 0.3 ms for all (90365a8), which cost the main job 4%. Now a member with hubs polls for 20 ms if its batches are
under 128 KB and its host has two cores for each member, and otherwise for 0.3 ms. The threshold lies between the two sizes that
were measured, and was not searched for.

## 8. One machine sent the broadcast to all

Preprocessing on 32 machines was only 74% efficient: 3.47 s against 2.56 on 8. Two stages had grown by about 0.45 s each. On 301
machines they took 5 to 6 s and 10 to 11 s, for a quarter of the input, and once a live node was declared dead for five seconds.

- **The join's small side,** 15 MB. Nodes with a copy were meant to take turns, but a copy counted only once a task had finished
  there, so the whole first wave asked its maker. On one host that is a memory copy, and 1,000 nodes there had hidden it. Readers
  now form a tree, with three children each, and a parent that is still fetching makes its children wait up to 1 s (de037a0).
  Three beats five because children share their parent's link: 9 transfers deep on 32 machines, against 11. That is by arithmetic.
- **Reducers dialled the stores one at a time,** at three round trips each. Dials now overlap as the requests do (356ceb8).

| | Before | After |
|---|---|---|
| 300 machines: the shuffle's reducers | 6.2, 4.9 s | 2.4, 2.7 s |
| 300 machines: the join | 11.3, 9.8 s | 1.8, 1.7 s |
| 300 machines: first step | 24, 19 s | 7.8, 8.0, 7.6 s |
| 32 machines: preprocessing, median | 3.47 s | 3.27 s |

The efficiency of 84% owes about half its rise to the 8 machines, which were slower the second time: 2.71 s against 2.56. We did not
find out whether that was drift or the tree. A paused parent costs its children 3 s.
