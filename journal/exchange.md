# The exchange between machines

This is 0.3.0's design (91694ed), and files are named as they were then. [Relays](relays.md) have since taken over between machines.

The night allows 8.4 ms for a step of 524,288 rows. One core needs about 1 ms for 1,024 rows, so that takes about 256
workers on 32 or more machines, and an exchange of little more than one round trip. In 0.2.0 a node's members met over Unix
sockets one after another, a hub served its nodes in a fixed order from Python, and anything over 128 KB went in pairs.

Figures are from shared virtual machines with TLS on, whose packets pass through a tunnel process on their own cores.
"32 × 4" is 128 workers on 32 machines of 4 cores, and "12 × 8" is 96 workers on 12 machines of 8. No machine was left
out. Variants took turns inside one gang (`benchmarks/network/routes.py`, and throwaway variants of it with real rows).
The same case drifted by a third within half an hour, so only figures in one table compare. **256 workers were not run.**

## The roofline of a step

A step cannot end before the slowest machine has done its arithmetic, and its sum has gone to a hub and back.

| 32 × 4, 2,048 rows each, 42 KB | ms |
|---|---|
| The mean of the links' least round trips | 0.85 |
| A sum of 4 bytes through one hub, which waits for the slowest of 31 messages, twice | 1.6 to 1.8 |
| The bytes of four hubs over plain sockets, with no encryption or additions | 2.2 to 2.3 |
| **Our sum through four hubs** | **2.3 to 2.7** |
| The mean member's arithmetic, and each step's slowest | 1.7, and 3.1 |
| The slowest arithmetic and the plain sockets, added | 5.3 |
| The arithmetic with plain sockets, measured, with members bound to cores | 4.8 to 5.1 |
| **The arithmetic with our sum, likewise** | **4.9 to 5.8** |

The measured floor is below the added one because the slowest machine is seldom the farthest. The sum is at its floor.
What is left of a real step is the slowest machine, and the rows.

### Light steps: 64 workers of 512 rows

The `machines` job was meant to become 1.75 times as fast as in 0.2.0. **It did not, and on these machines it cannot.** That needs a step of
about 3.1 ms, and the floor is above it. These are mean ms in five gangs over 20 minutes, each on the 16 full nodes that placement
chose, with round trips of 1.1 to 1.3 ms. In the first, all sockets used BBR by a mistake of the probe, and one variant with CUBIC was no faster.

| | First | Second | Third | Fourth | Fifth, in a slow spell |
|---|---|---|---|---|---|
| The best sum over plain sockets, of two to four hubs | 2.55 | 2.65 | 2.76 | 2.61 | 3.80 |
| Our sum | 3.17 | 2.95 | 3.16 | 3.43 | 4.42 |
| The mean member's arithmetic, and each step's slowest | 0.7, 1.2 | 0.8, 1.3 | 0.7, 1.3 | 0.8, 1.4 | 0.9, 1.4 |
| **The floor: arithmetic and plain sockets, measured together** | **3.70** | **3.63** | **3.69** | **3.84** | **4.62** |
| Arithmetic and our sum, with no rows | 4.22 | 4.11 | 4.42 | 4.75 | 5.60 |
| The whole job's step, just before | | | 4.56 | 5.29, after a move | 6.62 |

In the calm spell, a real step was little longer than one with no rows, though it also updates and audits, so the loader has little left to give. Most of the time is the network's: even a sum of
4 bytes took 2.3 ms. The plain sockets leave out three members in four, and so the two wake-ups inside a node, which we take for most of
the gap. Nothing that we tried closed it. Against 4.22 and 4.11 ms in the first two gangs:

| Tried | Mean ms |
|---|---|
| 2, 4 and 8 hubs in place of 3 | 4.05, 4.06 and 3.97; then 4.36, 4.36 and 4.64 |
| One hub | 4.53 |
| Nobody polls | 4.16; then 4.43 |
| Leaders poll throughout | 4.06; then 4.25 |
| All members poll throughout | 6.24 |
| Members are not bound while they sleep | 4.41 |

The whole job, alternated with 0.2.0, took 121, 110 and 106 s against 127, 121 and 132. With [cheaper handshakes](encryption.md#handshakes), it took
107, 136 and 152 s against 127, 145 and 171, while the machines slowed. In the second of those, a machine became slow and the gang moved.

## The design

- **One native loop carries out any schedule.** Python compiles a rank's part into sends, receives, additions and copies,
  once for each size. `_loop.c` runs them without the GIL, and moves all frames of a round at once.
- **A node adds in shared memory.** Members copy into slots, and say so with an empty frame on their Unix socket. A futex
  would save a few microseconds, but the frames keep the stamp, the flags, the way to sleep and the way to notice a dead
  peer. That was what had kept shared memory out [before](all-reduce.md). From 128 KB on, each member adds one stripe.
- **Hubs serve every size.** With many hubs the schedule is a reduce-scatter and an all-gather, in one round trip.
- **The bits stay.** Every addition is one of the old tree. A node with six ranks owns two subtrees, and sends two partial
  sums in one frame. Adding a node's ranks first, whatever they are, would make the bits depend on placement.
- **Objects travel as sums.** `all_gather` and `broadcast` add each rank's bytes to the others' zeros. That removed a second
  protocol. In one calm run on one host, small objects took 28 to 31 µs against 42 to 60. But a sum moves the bytes twice, and an
  `all_gather` of 1 MB from each of 8 ranks took 4.3 ms against 3.6, and twice as long on a busy host. So where the route is pairs,
  large objects are passed on without adding.

## The route

Mean ms of three turns, or two on 12 × 8, with no arithmetic:

| | Pairs | No hubs: all to all | 1 hub | 2 | 3 or 4 | 8 | 16 | 32 | Plain sockets |
|---|---|---|---|---|---|---|---|---|---|
| 32 × 4, 42 KB | 4.6 to 4.9 | | 3.3 to 5.5 | 2.6 to 3.8 | **2.3 to 2.7** | 2.3 to 2.7 | 2.9 to 3.0 | | 2.2 to 2.3 |
| 12 × 8, 42 KB | | 2.4 to 2.6 | 3.1 to 3.4 | 2.4 to 2.5 | **2.0 to 2.1** | | | | 1.9 to 2.2 |
| 32 × 4, 500 KB | | | | | 10 to 16 | 6.4 to 7.4 | 6.4 to 7.7 | **4.6 to 5.1** | |
| 32 × 4, 4 MB | 70 to 72 | | | | | 44 to 47 | **28 to 35** | 46 to 55 | 27 to 36 |

With arithmetic and rows in the step, fewer hubs did better than when idle: 2, 3 and 5 gave medians of 8.1, 8.1 and 8.6 ms. Each
hub is one more machine that all wait for. So no slice is under 12 KB, which gives 42 KB three hubs. On 12 × 8, all to all then
tied with three hubs, at 7.8 ms. Its messages grow with the square, so it is used up to eight nodes.

**4 MB misses its floor.** We expected 32 hubs to be best. They lost 14 to 24 packets a call, against about one with 16.
In a later, slower spell, 16, 24 and 32 hubs took 40 to 46, 36 to 41 and 51 to 59 ms, and plain sockets 31. So there are at most 24.
Our first guess was the receive window, but the kernel counted no time limited by it after the first calls, and larger
buffers changed nothing. The rest is probably the encryption and the node's own sum, which do not overlap the transfer. On
12 × 8, 4 MB took 28 to 31 ms, and plain sockets 25 to 41.

The gang measures only its round trips. A frame's cost (15 µs) and a link's rate (1 GB/s) are constants, chosen so that the
model's times lie near those above: it gives 4.2, 4.8 and 3.1 ms for pairs, one hub and three. Where the choice turns on a fast
network was not measured. Trying each route at the start of a generation would need no constants, but one turn's noise above is
larger than the differences, and it would lengthen every restart.

### One host

Eight ranks on eight cores of a busy host, with the old and new code in three alternating runs. These are lower quartiles, in µs.

| | 42 KB, before | After | 4 MB, before | After |
|---|---|---|---|---|
| Four nodes of two, in pairs | 66, 66, 62 | 62, 63, 67 | 2,992, 2,850, 2,856 | 2,786, 2,560, 3,054 |
| One node, in shared memory | 54, 54, 56 | 61, 58, 58 | 2,599, 2,627, 2,511 | 1,711, 1,764, 1,588 |

So a gang on one node keeps its pairs below 128 KB.

## What a member loses outside its arithmetic

With rows moving, the step on 32 × 4 rose from 5.2 ms to about 9. So we timed every member, and looked at the one that was last
in each step. This was before rows were compressed and kept on their nodes. In ms, from two epochs:

| | The mean member | Each step's last member |
|---|---|---|
| Waking, after the first of its node had the sum | 0.2 | 1.4 to 1.6 |
| Update, audit and report | 0.15 | 0.3 to 0.4 |
| Taking its batch, and any snapshot | 0.02 to 0.15 | 0.1 to 0.2 |
| Arithmetic, as CPU time | 1.9 to 2.0 | 2.9 to 3.4 |
| Preempted during the arithmetic | 0.14 | 1.5 to 1.7 |

The means hide it all. Members wake together, Linux often puts two on one core, and with 32 machines that happens somewhere in
most steps. Page faults were 0 to 2 a step, so the allocator's settings already hold. A snapshot held each member for about 15 ms,
once in several seconds, on 12 × 8. Reports were aligned on the monotonic clock, which machines do not share. They and the
heartbeats now follow the wall clock, so that all ranks pay in one step. We did not isolate that gain.

| Tried | Result |
|---|---|
| **Member i sleeps on core i, and is unbound when it wakes** | Medians of 8.1 against 9.1 ms on 32 × 4, and 7.85 against 8.35 on 12 × 8, in turns of 16 steps. Kept |
| Bound to core i throughout | The last member woke in 0.2 to 0.4 ms against 0.6 to 0.9, but was preempted for longer. The user's threads and children would inherit one core |
| It sleeps on the core that it is on | Worse than nothing: 8.5 to 9.5 ms against 7.6 to 8.0. Two members that have met stay together |
| All members poll throughout | 7.6 to 8.8 ms against 5.4 to 5.6, with no rows. The tunnel needs those cores |
| Only leaders or hubs poll throughout; nobody polls | No change |
| The node at nice 10, or as `SCHED_IDLE` | Preemption fell from 2.0 ms to 1.2 to 1.5. It cannot be undone without privilege, and would starve heartbeats. With the newer loader, preemption was 0.1 to 0.6 ms on 12 × 8 anyway |
| The node as `SCHED_BATCH`; members at nice -10 or -19 | No clear change |
| Time slices of 0.3 ms for members | They woke sooner, and were preempted for 2.5 to 3.0 ms |
| Hubs answer the latest node first (4b144bb) | 6.1, 6.9 and 6.1 ms against 6.5, 6.1 and 6.8. Removed |

Binding applies only if the gang has more than half of a host's cores and no more than all. Otherwise two gangs could choose the
same ones. On 12 × 8, the last member's CPU time is now most of the step: 3.5 to 4.7 ms against a mean of 2.5. Only the choice of
machines can lower that.

## Overlapping

`all_reduce_async` runs calls in order on one thread, which never polls. A call ends with its step at the latest, so no checkpoint
has to hold one. With four layers of 1 MB and 48 workers on the 8-core machines (`benchmarks/training/overlap.py`), a step took
41, 42 and 42 ms with no exchange, 73, 78 and 66 with one blocking call, and 57, 58 and 60 overlapped. So about half was hidden. The
last layer's exchange has little left to hide behind. Encryption takes the GIL for each batch of records, so a backward pass in
pure Python would overlap less; that was not measured.
