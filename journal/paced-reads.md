# Rows that must cross the network in every epoch

## The problem

At 40 TB the members' nodes can [keep](row-traffic.md) under a third of the rows. Taking rows added 1.6 to 2.5 ms to a step, and a node's process used up to
0.9 of a core. The target is a step within a tenth of one that takes no rows, with a fifth of them kept.

## The roofline

Eight members of 2,048 rows take 720 KB of compressed rows in a step, or 90 MB/s at 8 ms. Moving those through TLS in large requests costs 0.53 s a GB at each
end, which is a tenth of a core for a node that both reads and serves. A member spends 0.48 ms of CPU a step on decompressing and picking, with a p99 of 2.5,
and does so while it waits at least 4 ms for the sum. The cores are 60% idle. So nothing need show in the step.

## Where it went

**Requests, not bytes.** `python -m benchmarks.network.row_reads` gives the CPU seconds for each GB, at both ends together. A profile has nearly all of it in
system calls and the loop's waking. The host was busy, and the first two rows were measured when it was busier.

| Sources | 11 | 47 | 200 |
|---|---|---|---|
| Each gather alone, as in 0.3.0 | 2.1 | 5.4 | 7.9 |
| Shared requests of 512 KiB | 2.3, 2.3 | 2.2, 2.8 | 4.1, 3.1 |
| Each gather alone, in turn with the next | 2.0, 1.8, 1.7 | 4.1, 4.0, 4.5 | 5.1, 4.7, 6.0 |
| **Shared requests of 128 KiB** | 3.5, 3.3, 4.1 | 3.6, 3.8, 4.4 | 4.5, 4.6, 4.6 |

**Bursts.** Each gather was spread over time, one source after another. But a node's members all begin theirs in the same step, so their turns fell together:
with 11 sources, 3.4 MB at once in every fifth step. One pacer for each node now asks at an even rate, and gathers that want the same source share a request.

## On real machines

64 workers of 2,048 rows on 8 of 11 shared machines, with a fifth of the rows kept. The variants took four turns of 108 steps in one gang. The machines were noisy:
turns with no rows took 9.0 to 13.8 ms.

| ms | Mean step | Median | p99 | The slowest member's own time | The node's cores |
|---|---|---|---|---|---|
| No rows | 11.2 | 10.7 | 22 | 4.8 | 0.02 |
| Each gather paced alone, as in 0.3.0 | 13.5 | 12.5 | 29 | 6.0 | 0.20 |
| One pacer, 512 KiB | 13.0 | 11.9 | 33 | 5.7 | 0.25 |
| **One pacer, 128 KiB** | 12.7 | 11.9 | 23 | 6.0 | 0.32 |
| 512 KiB, and the node under `SCHED_BATCH` with a long slice | 13.2 | 12.2 | 35 | 5.7 | 0.23 |
| 512 KiB, and the node under `SCHED_IDLE` | 12.9 | 11.7 | 38 | 5.6 | 0.24 |
| 512 KiB, asked for only when a member begins its sum | 13.7 | 12.4 | 43 | 5.6 | 0.22 |
| That, 2 ms later | 13.9 | 12.8 | 33 | 5.9 | 0.22 |
| That at once, with `SCHED_BATCH` | 14.1 | 12.9 | 36 | 5.9 | 0.22 |

**The target is narrowly missed:** 1.13 times the step with no rows, where 0.3.0's pacing gave 1.20. The median is 1.11 times.

**We had blamed the node's process for taking the members' cores, which was wrong.** Under `SCHED_IDLE` it can take almost none, and the step was no shorter. Nor did it help to move
the reads into the time when the cores are idle, since the gradients are on the wire just then. Small requests cost CPU, and were the only thing that brought the p99 back.
What is left is about 1 ms in the slowest member's arithmetic. We suspect the kernel's and the tunnel's work for each packet, and did not show it.

`python -m benchmarks.training.row_traffic --designs "no rows" fifth` repeats the comparison with whole epochs, and checks their rows. It takes `--replicas`, which was not timed.

## The node's CPU

Twins and new copies were short of rows, and we blamed the node's one process. `row_reads.py` had stopped using TLS when connections within a host did, and has it again.
These are CPU seconds for each GB at both ends together, in three alternating runs on a busy host. **The roofline is 1.2 to 1.4**, which is one source read in requests of 4.7 MB.

| | Flat out, 47 sources | 200 | Paced at 90 MB/s, 47 sources | 200 |
|---|---|---|---|---|
| Before | 2.8, 3.1, 3.1 | 3.8, 4.3, 4.2 | 4.4, 4.9, 4.9 | 5.5, 5.4, 5.4 |
| Waiting gathers share a request, and waits cost less (54b7a1f) | 1.6, 1.8, 1.7 | 2.1, 2.0, 2.2 | 4.0, 4.0, 4.2 | 4.1, 3.6, 4.7 |
| **And the source's kernel paces** (3f18f0b) | 2.0, 1.8, 1.7 | 2.5, 1.9, 2.3 | 2.2, 1.9, 2.1 | 3.5, 3.2, 3.3 |

Flat out, one node read 540 to 660 MB/s from 47 sources, and now 670 to 1,070.

**Flat out,** as a new copy reads, only the pacer had shared requests. So a node that was behind paid the most for each byte. Now a node has 32 requests under way at most, and two to a source, and
whatever waits for the same source goes as one. If a shared request fails, each gather tries alone, since the missing range may be another's.

**Paced,** a request cost the reader 0.36 ms, over half of it in the interpreter. Each one wakes the process twice, presumably with cold caches.
Trimming that path gained little: an `epoll` of our own with one-shot events takes two system calls for a wait where the loop's `add_reader` took six. The requests had to be fewer, yet larger ones had spoiled the p99.
So the size of a request and the size of a burst are now apart. A request is for 10 ms of the node's rate, the source sets `SO_MAX_PACING_RATE`, and its kernel spreads the answer.
The reader sleeps under `SO_RCVLOWAT` until all has come. On loopback, 900 KB at 90 MB/s arrived as 130 KB every 1.4 ms, which is the pattern of the small requests.
Second copies use the same option in place of their own loop of sleeps.

With packets of 1,500 bytes the kernel sends 28 to 57 KB at a time, and the sources gain nothing: in one run with 47, they took 2.0 s a GB against 1.8, and the reader 1.2 against 2.4.

With 200 sources a round of gathers has only 190 KB for each, so requests stay small. Only reading further ahead would help there.
