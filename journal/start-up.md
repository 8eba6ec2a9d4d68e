# Start-up, and four figures that seemed worse than 0.2.0's

## The problem

Single runs had 0.3.0 behind 0.2.0 in four places, and none had been profiled.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| 1,000 nodes: `up`, and the first step of a small job | 12.0 and 6.4 s | 9.8 and 4.5 s |
| The first task, and actor calls in bulk | 1.0 s and 61,000 a second | 0.7 s and 77,000 |
| 20 jobs | 5 to 10% later | |
| `host`: waiting for rows | 1.1% | 0.5% |

The host at hand was busy, so the causes were sought in CPU time, in `-X importtime` (the least of four runs) and in counts of bytecodes.

## `up`: 1,000 times the same imports

A node took 190 ms of CPU to join, in both versions: 185 and 193 ms for 0.2.0, and 192 and 198 for 0.3.0. On a quiet host 0.2.0 itself took
from 9.5 to 13.2 s. So most of this gap was noise. My first guess, that the runs had no cached bytecode, was wrong: with it, 0.2.0 takes the same 9.8 s.

But nearly all of the 190 ms is imports and reading the libraries' versions, which are the same for every node. From 32 nodes, `up` now does both once, in
a template process, and forks the nodes from that. Fewer nodes still start [as they do on real machines](launcher.md), so that is the way that most tests take.

| | Each by itself | Forked |
|---|---|---|
| `up` on 8 cores of a busy host, one run each | 35.8 s | 5.9 s |
| `up` on 32 quiet cores, against 0.2.0 | 13.2, 9.8, 9.5 s | 5.5, 6.6, 5.7 s |
| A node's proportional memory | 15.9 MB | 7.1 MB |

The launcher waits for each pid before it asks for the next node. Otherwise Ctrl-C could leave nodes that have no pid file.
What the remaining 5.7 s consist of was not profiled.

Reading versions from the names of `dist-info` folders would save a node 28 ms. It was not built, since it would repeat `importlib.metadata` less well.

## The first task and the first step: the warm parent imported everything

The parent's imports had grown from 299 to 413 ms, and Drumline's own modules from 128 to 251. It loaded every operator, every file format and the member before it
forked anything. A node with a small store starts its parent only for a lease, so a job on 1,000 nodes paid that 72 times, and twice in a row: for its
executors, and then for its members.

| Change | Saving |
|---|---|
| A fork names the modules that its worker needs, and a task needs none | 112 ms before the first task |
| A small node's executor imports only the operators of its programs | Up to 58 ms. The nightly job uses most of them |
| The loader took `Block` from the block stream, and so loaded the planner and every operator. It has a module of its own now | A member's imports, from 112 to 29 ms |
| numcodecs is loaded on first use, except by training: a move compares the libraries that appear while the function runs | 12 to 17 ms in other programs and cold parents |
| `numpy.ma` was loaded by every executor and member, and is now loaded ahead | 10 ms in each |

A node with a store of 128 MB or more still loads all of it, in its first idle 50 ms or for its first executor or member, so its workers share those pages as before.

After the first two changes, the first step on 1,000 nodes came at 5.5, 4.7 and 4.5 s, against 5.5, 4.1 and 4.0. After all five, 60 nodes on 16 cores of a busy host
gave 3.19 and 3.05 s against 2.93 and 2.89. Parents and workers together then took 28 s of CPU, against 27. **So it is still about 7% later.**

The largest piece left is the same in both versions. The gang is placed on free nodes, whose parents are cold, and about 0.75 s pass from its admission to its
first checkpoint. Placing it on the executors' nodes would hide that, but would put members beside batch work on real machines. Admitting it earlier would hold its slots idle.
Neither was tried.

## Actor calls: noise

The driver ran 1,154 bytecodes for a call, against 1,143. In three alternated runs 0.2.0 made 49,000 to 53,000 calls a second, and never 77,000. The records of a task and a ref are
now msgspec structs, which took garbage collection from 2.3 to 1.6 µs a call, against 1.9 in 0.2.0.

## `host`: snapshots

With two ranks and no arithmetic, taking a batch, the all-reduce and the report took medians of 17.8, 28.7 and 1.0 µs, against 15.9, 27.7 and 0.6. That is 3 µs in a step of 1,150.
[Looking for a buffer to decompress](row-traffic.md#one-host) had been a suspect. It is 2% of that empty step under a profiler.

The benchmark counts every gap of over 0.5 ms between steps as waiting for rows, and so it counts snapshots. One takes a member 1.3 ms of CPU, of which 0.9 capture its
state, and the summaries of the next three steps take 0.9 ms more. At two snapshots a second, that is 0.45% of the time, or most of the difference. It is the price of
carried state and of checking repeated steps. Taking snapshots less often would win it back, but lose more steps to each fault, so the pace was left alone.

## 20 jobs

Alone on a cluster, each kind of job took about as long as in 0.2.0. It did take more CPU, which counts on 8 cores that 32 slots and 20 drivers share. A member took 23 ms before its function began, against
12, and 12 ms more to its first batch, against 5. A third of its profile was the analysis of the function's bytecode, which decoded it five times, and now does so once.

The totals follow the host's load more than the version. With seed 31, the two ran side by side on cores of their own, before that change: 51.6 s against 48.8 at a load of
30, and 50.5 against 48.4 at a load of 105. In turn, after all the changes and at loads of 16 to 36, three seeds gave 43.8, 46.2 and 46.9 s against 44.1, 46.6 and 45.1.
The seeds were 31 and the next two with as little work. The earlier gap of 5 to 10% came from seeds 31 to 33, at loads of up to 80. There the median wait was shorter than 0.2.0's on every seed, and here it is longer.
