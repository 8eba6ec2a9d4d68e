# The step of `night`, with pieces, replacements and replicas

[Relays](relays.md), [pieces](pieces.md) and [copies](copies.md) were to make the step 1.6 times as fast. **They do not.** This entry has what each gave on 48 shared
machines of 8 cores, with `OPENBLAS_CORETYPE` unset. All runs were in one hour, in which the same step with no rows drifted between 12 and 17 ms. Most cells are single
runs, where we wanted three. The commits are from 95da1a7 onward, and each table says what it lacked.

## The roofline

| 524,288 rows, 42 KB | ms |
|---|---|
| A machine's arithmetic, evenly shared: 32 machines; 21 | 2.4 to 3.3; 4.3 |
| A sum of two floats among 32 machines, through their tunnels | 4 to 4.8 |
| Both, if no machine or message were ever late | 7 to 8.5 |
| `tails.py`, over plain sockets: 21 pairs with pieces; 32 machines with pieces | 8.5; 12.0 |
| What rows add, with 0.3.0 | 1.5 to 2.5 |

So the night's 8.4 ms is out of reach on this network even for the prototype, which has no rows and no encryption. About 10.5 ms with rows is what can be had.

## Each part, with no rows

Mean ms, with the p99 in brackets.

| | First round | Last round |
|---|---|---|
| MPICH | | 24.5 (39) |
| 0.3.0 | 12.0 (19) | 12.4 (20) |
| Relays and replacements | 12.0 (36) | 13.9 (24) |
| And pieces | 11.2 (31) | 12.5 (34) |
| And replicas, with 168 workers | 10.4 (15) | 16.3 (251), a median of 10.7; twins were still catching up |
| 64 workers: 0.3.0; plain; with pieces | | 20.4; 28.0; 14.9 |

Pieces gain 7 to 10% over relays alone, and far more with 64 workers, whose batches have 16 pieces. The plain form gains nothing, and with 64 workers it lost by a third in its one turn of 300 steps. We do not know why.
In the first round replicas gained 7% more, and halved the p99. Two longer turns with them took 11.6 and 12.5 ms, with medians of 10.2: the gang waits a quarter of a second for a twin
that lags, up to every other second. Against MPICH that is 2.0 to 2.4 times, where the target was 2.5. Pieces are within a tenth of `tails.py`, and replicas are not.

On one quiet machine with eight workers, `map_reduce` took 2.66, 2.58 and 2.86 ms for batches of 2,048 rows, and `all_reduce` 2.46, 2.73 and 2.73. For 512 rows, which is one piece,
it took 0.95, 0.92 and 0.98 against 0.75, 0.70 and 0.90. So "no slower" is missed, by up to 0.2 ms a call.

## With rows

260 GB of logs and three epochs. Every run was checked. "Overall" is the training time over the steps.

| | Overall | Median | p99 | Attempts to replace, and moves |
|---|---|---|---|---|
| 0.3.0 | 16.8 | 14.9 | 31 | |
| Pieces alone | **15.6** | 12.6 | 31 | |
| And replacements, a quarter of the nodes at once | 16.4 | 12.5 | 49 | Not kept |
| And second copies of the rows | 16.8 | 12.7 | 62 | 15 starts, 2 moves |
| The same, two nodes at once | 16.2 | 13.5 | 30 | 6 starts, 2 moves |
| Replicas, 168 workers, six epochs | 15.5 | 12.9 | 30 | All 21 twins stayed. Steps took 12.7 ms once they had caught up |

The whole `night`, 1 TB and two epochs, in the order of running:

| | First step, s | Overall, ms | Median | p99 | Whole job, s |
|---|---|---|---|---|---|
| Pieces, a quarter of the nodes at once | 44 | 18.4 | 14.8 | 42 | 186 |
| Replicas, before the driver kept a twin's buffers across windows | 45 | 22.8 | 13.5 | 276 | 221 |
| 0.3.0 | 68 | 16.0 | 14.3 | 28 | 192 |
| Pieces, two nodes at once | 47 | 18.0 | 14.7 | 46 | 186 |
| 0.3.0 | 73 | 17.1 | 15.7 | 32 | 206 |
| Pieces, with rows made ahead while the gang starts | 49 | 17.4 | 13.9 | 42 | 184 |
| Pieces, and doubtful replacements tried rarely | 45 | **15.7** | 12.2 | 50 | **166** |

## What went wrong

**Replacements cost more than they gave.** The replay that promised 2 ms from them had no rows. A member keeps nine tenths of its rows on its own node, and a new copy has none.
It must fetch them all, and faster than the gang in order to catch up, so its turns took 10 to 22 ms against 4 to 7. In one run 17 attempts led to 2 moves, and one was under way
nearly all the time. The fetching delays the nodes that serve it, which are then suspected too. Between attempts that run's steps took 12 to 14 ms.
So one node in 16 is tried at once, and unless a node is 1.8 times slower, the whole gang backs off between attempts. The one run with that rule is the last row above, and its second epoch took 12.3 ms a step. The real cure is to fetch a new copy's rows before it races.

**Replicas took the slots that made their rows.** The gang and its twins left 40 of 376 slots. The last stage fell to 12 million rows a second, 2,304 of its tasks were cut off, and the
gang starved. With under three times the gang's slots, copies now wait until the first epoch's rows exist.

**Placement did not know of replicas.** It spread 168 workers four to a machine, and 40 over seven of eleven machines, where three teams found no twin. It now takes the fastest layout of those
in which most twins fit.

**The driver is nearly saturated by rows.** It used 0.9 of a core at 28 million rows a second, and a whole one with replicas. Two fifths of its Python time locate ranges, at about 13 µs each.
Twins now share located buffers, and a window's partitions are looked through once and not for each rank. Those two were not timed alone. At 8.4 ms the driver would be the limit, so
members should come to locate their own rows.

**Twins are short of rows in a tight cluster.** Their machines made the rows, and so also serve the whole gang. Until they have kept their own, which takes an epoch, their turns took 20 to 33 ms, and the gang
waited for a quarter of most seconds. That is the p99 of 276 ms. We infer that the node's one process is the limit, from its cost of 2.4 to 5.4 s for each GB, but did not profile it here.

**A wrong guess:** 0.3.0 has made all rows by its first step, and now the last stage runs through the first epoch. We blamed the smaller first demand (74732ec) and took it out. The stage
was as slow, and the step the same, so it stays. Part of the earlier first step is thus paid for in the first epoch.

**A trap in measuring:** with NumPy and Polars on `PYTHONPATH` and not in `site-packages`, 0.3.0 took them for the user's code, and spent over a minute on their fingerprint. Those runs are left out.
The first run of `night` above was made that way too, with no visible cost.

## Faults

With no rows. [`slow_cores.py`](../benchmarks/faults/slow_cores.py) takes three quarters of each millisecond on the chosen cores.

| | Before, ms | During | |
|---|---|---|---|
| One core, with pieces and no replacing | 12.6 | 13.4 | The control is poor: 0.3.0 went only from 17 to 18, in a noisy spell |
| A whole machine | 12 to 15 | 24 to 36, for 4 s | Suspected after 1.4 s and replaced after 4.0. The longest step was 114 ms. With the first backoff rule |
| A whole machine, with replicas | 11 | 10 | The longest step was 40 ms |
| A machine is destroyed, with replicas | 11 | 13 | No restart, and a new twin 1.6 s after the takeover. One step took 1.1 s, which we did not trace |

## Not measured

[The release's runs](release-0.4.0.md) came later. At the time of this entry we lacked:

`host`, `tight`, `rough`, `machines`, 1,000 nodes and 20 jobs on this code; the plain form of the whole `night`; and replicas on it after the last changes.
