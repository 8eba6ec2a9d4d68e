# The all-reduce: algorithm, waiting and language

The nightly job makes 40,000 all-reduces of 42 KB, each between two steps of half a millisecond. Other jobs send
megabytes. The result's bits may depend on the inputs and the number of ranks, and on nothing else.

Unless it says otherwise, a figure is the median in µs of a tight loop (`benchmarks/network/all_reduce.py`), one rank on each
logical node, over loopback TCP, on a 32-core VM whose host was busy. Where there are three runs, the first was the
calmest, and the host stole cores during the other two. [Real networks](real-machines.md) want another schedule.

## The algorithm

All schedules but the ring add in one order: a balanced tree over ranks, with the surplus over a power of two folded
in first. They differ only in how many levels halve the vector. So the choice can follow size and placement without
changing a bit. These runs used the Python loop.

| Ranks | Size | Doubling | Halving on every level | **Halving while above 64 KB** | Ring (`5a1ed18`) | MPICH, TCP |
|---|---|---|---|---|---|---|
| 16 | 42 KB | 220, 265, 269 | 284, 512, 331 | 211, 264, 211 | 1,031, 1,030, 1,113 | 355, 436, 463 |
| 16 | 1 MB | 3,596, 5,343, 7,265 | 1,714, 9,648, 3,000 | 1,740, 2,540, 1,662 | 2,360, 2,193, 7,224 | 2,113, 2,671, 3,120 |
| 16 | 16 MB, ms | 63, 85, 138 | 32, 77, 45 | 34, 72, 32 | 32, 34, 44 | 47, 61, 69 |
| 11 | 42 KB | 203, 236, 252 | 245, 302, 337 | 193, 267, 182 | 755, 580, 711 | 274, 379, 422 |
| 11 | 1 MB | 2,627, 3,910, 3,999 | 1,775, 2,280, 3,267 | 1,975, 2,710, 1,359 | 1,747, 1,667, 2,603 | 1,955, 2,918, 3,552 |
| 11 | 16 MB, ms | 47, 69, 77 | 35, 45, 58 | 37, 46, 26 | 24, 29, 39 | 40, 66, 70 |
| 64 | 42 KB | 2,235, 4,035, 6,766 | 3,045, 10,350, 6,709 | 2,033, 4,838, 2,387 | 17,100, 16,820, 38,070 | 2,666, 2,124, 3,852 |
| 64 | 1 MB, ms | 26, 37, 53 | 8.6, 19, 19 | 8.6, 15, 10 | 19, 20, 57 | 11, 20, 14 |
| 64 | 16 MB, ms | 391, 768, 907 | 138, 283, 328 | 138, 295, 156 | 146, 149, 384 | 166, 223, 256 |

At 42 KB the first and third columns are the same schedule, so their difference is the noise.

The ring wins in one place: very large vectors on a gang that is not a power of two, by about a quarter, because
folding moves the whole vector twice more. It loses by up to eight times elsewhere, and it adds in another order, so
using it for some sizes would have needed a second rule about bits. It was removed.

Vectors go in segments of 1 MB, which stay in the cache. At 16 MB, segments of 512 KB, 1, 2, 4 and 16 MB took 26.8,
23.4, 24.2, 23.5 and 27.4 ms.

## Polling against blocking

| | Size | Poll for 2 ms, then block | Block at once |
|---|---|---|---|
| 16 ranks on 32 cores | 42 KB | **211, 264, 211** | 457, 848, 591 |
| | 1 MB | **1,740, 2,540, 1,662** | 2,078, 4,984, 3,745 |
| 64 ranks on 32 cores | 42 KB | 1,428, 8,853, 9,670 | **2,033, 4,838, 2,387** |
| | the same, p99 | 5,779, 22,540, 17,530 | **3,515, 9,532, 3,942** |
| | 1 MB, ms | 10, 22, 23 | **8.6, 15, 10** |

With a core each, waking from sleep costs more than the exchange. With too few cores, polling that yields can win
the median on a calm host, which I had not expected, but its tail is always worse and it collapses when cores are
stolen. So a member polls unless its host has more members than cores.

## What else mattered

- **BBR.** This host's default congestion control paces bursts. Choosing CUBIC on Drumline's sockets took 1 MB from
  1,160 to 983 µs, and 16 MB from 28.3 to 22.6 ms, with the p99 from 145 to 34 ms. It changed nothing at 42 KB.
- **Unix sockets inside a node** gained nothing by themselves (125 against 123 µs), and neither did one halving
  (137). Together they gave 109 µs, and they halve what crosses the network.

## The language

The design's probe found Python as fast as C, at 101 against 100 µs. That held on an idle host in a tight loop, and I
trusted it until the whole job stayed at 1.2 times the MPI script. On a busy host, and with the model's arithmetic
emptying the caches between calls, it is false. A probe with 16 ranks on 8 nodes, variants taking turns in one run, six runs:

| Loop | For the last rank to arrive, µs | Whole step |
|---|---|---|
| Python | 170 to 183 | 1 |
| **C, on the same sockets** | 105 to 114 | 0.94 to 0.95 |
| C, with shared memory inside a node | 85 to 94 | 0.91 to 0.93 |

So `_loop.c` moves and adds the frames of a schedule that Python made. Blocking, health checks and errors call back
into Python, and there is no Python copy of the loop to keep in step. With the native row copy of
[the loader](loader.md), the nightly job's mean step went from 1.52, 1.48, 1.45 and 1.40 ms to 1.40, 1.42, 1.33 and
1.36, with the same bits. The price is that building Drumline needs a C compiler.

Shared memory would give 2 to 3% more. It needs a second way to sleep and to notice a dead peer, for a gain that
vanishes on a real network, so it was left in the probe. With eight members on a machine that reasoning no longer
held: [the exchange between machines](exchange.md) has what came next.
