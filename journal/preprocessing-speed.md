# Preprocessing: where the time goes, and what moved it

The figures are from before 0.3.0, which [skips CSV lines](csv-line-skipping.md) and has [another shuffle](two-pass-shuffle.md).

## The profile

The nightly job on 4 GB, with 4 nodes of 4 slots on 16 virtual cores of an AMD EPYC. Times come from the
driver's record of each attempt. One Polars process took 1.8 to 2.0 s just afterwards.

| From, s | To, s | What | Task time, s |
|---|---|---|---|
| 0 | 0.36 | Imports: NumPy and Polars, then Drumline and PyArrow | |
| 0.36 | 0.48 | Connecting, planning, starting executors | |
| 0.48 | 1.74 | Scan and first shuffle | 19.2 |
| 1.75 | 2.26 | Pairing stops | 8.0 |
| 2.27 | 2.57 | The aggregate, before and after its shuffle | 4.3 |
| 2.57 | 2.62 | Two broadcasts, one task at a time | 0.05 |
| 2.64 | 3.58 | Joins and features, beside training from 2.96 on | 8.7 |

I expected barriers and small stages to be the gap to Polars. They are about a tenth. Slots are busy for nearly
all of each large stage, so what counts is processor time. Of the scan's, 61% is Polars' parser, which the
peer pays too. The rest is many costs of 1 to 5% each: sorting rows by bucket, an Arrow header for each
piece, copies into and out of the store, and digests.

## What helped

| Bottleneck | Change | Effect |
|---|---|---|
| Arrow's default allocator, mimalloc, gave its pages back between tasks | The system allocator, which workers already tune | In one process on a loaded host, for each task: scatter 22 to 12 ms, decode 13 to 6 ms |
| A node copied every piece under 32 KB into a buffer before sending it, and opened a buffered file for each spilled one | `sendmsg` straight from the arena, and `preadv` | With the row above, in four alternating runs on a busy host: the pairing stage's task time from 11.8-14.1 s to 10.7-12.5 s, and the aggregate's second stage from 1.5-2.1 s to 1.4-1.5 s. The whole, 3.8-4.5 s before and 3.9-4.2 s after, moved less than the noise |
| Each task stored a receipt as an object of its own: two calls to a busy node, at up to 1.8 ms each | A note on its first object, sent without waiting | Not measured alone |

With 256 MB stores, where most intermediates spill, those runs took 4.5 to 4.7 s. Polars took 3.0 to 3.3 s.

On a fresh cluster each time, alternating with Polars, preprocessing then took 3.87, 3.96 and 3.78 s against
2.49, 2.69 and 2.42 s. That is 1.56 times, and misses the goal of 1.5. With used stores and a busier host, as above,
it was about 1.35. The second pipeline took 3.3 s against 2.8 s, in one run.

## What did not

- **Dropping CSV lines before parsing them.** Only a fifth of the lines hold the text that the filter asks
  for, and parsing just those takes 4 ms for each 8 MB instead of 17. But the dropped lines must still be
  checked for truncation and encoding, and those passes over the bytes in NumPy cost more than was saved:
  34 to 39 ms against 30 to 33 ms, with 16 processes reading at once. It would need native code, which
  [it now has](csv-line-skipping.md).
- **Smaller chunks, to stay in the cache.** For a 33 MB file: 126 to 162 ms in chunks of 8 MB, 188 to 200 ms in
  chunks of 2 MB. Each call into Polars has a fixed cost. Putting the filter in the scan's own query changed nothing.
- **Pausing the garbage collector during imports.** It only put the work off, and cost more: 0.13 to 0.15 s in
  the collector against 0.09 to 0.10 s, on a loaded host. The second round, below, found what was missing.

Not tried: admitting the gang before its first window is made. Making rows and the first epoch already fill
the cores together, so it would gain only the members' idle start, which I put at 0.05 s.

## A second round

I expected fresh store pages and the barriers to be the cost. Writing into the stores was 4% of the executors' CPU,
and the small stages in the middle 0.08 s. What had been missed was executors faulting in their *own* pages again
and again.

| Bottleneck | Change | Effect, on a loaded host |
|---|---|---|
| jemalloc gave pages back after 0.5 s | 5 s: see worker-allocators.md | 60% fewer page faults in both pipelines |
| Each executor indexes a broadcast side before its first row, so the first step and every recovery wait for it | Sort hashes that end in their own place, and count in 32 bits, in place | 470,000 keys: 85-144 ms to 32-59 ms. The stage's first task: 123-172 ms to 72-81 ms |
| The collector searched the objects that imports make | Pause it, then `gc.freeze()` and `gc.unfreeze()`, which move them to the oldest generation unsearched | 57-98 ms to none |
| The launcher and Arrow's cloud clients loaded in every program | They load on use | About 20 ms, from `-X importtime` |
| Python's cost for each piece of a shuffle | See shuffle.md | About a fifth less |

Old and new alternately, on 16 cores, with the host's other 16 overloaded. The weights were the same in all.

| Seconds | Before | After |
|---|---|---|
| Nightly job on 4 GB, 8 nodes: to the first step | 4.37, 4.31, 4.08 | 3.94, 3.85, 4.20 |
| The next step after a machine is killed | 0.96, 0.86, 0.99 | 0.91, 0.90, 0.82 |
| The whole run, of two epochs | 10.8, 10.7, 10.6 | 10.2, 9.7, 10.0 |
| Second job's preprocessing, and Polars' | 3.39 and 2.93, 3.39 and 2.98 | 2.85 and 3.00, 6.24 and 4.80 |

The host became much busier during the last of those runs.

With 4 nodes of 4 slots, preprocessing now took 3.40, 3.29 and 3.28 s, and Polars just before each 2.34, 2.22 and 2.05 s.
That is 1.45, 1.48 and 1.60 times, so the goal is met only at times. The old code took 3.62 s between the first two. With all
cores overloaded, six more pairs gave 0.8 to 1.8 times. After one of the four nodes was killed, the next step came in
1.41 and 1.37 s, against 1.65 s before, which still misses 1 s.

**Lowering executors' priority,** so that members start sooner, did nothing. From materialized rows to the first step took
0.21 and 0.24 s as it is, 0.23 and 0.22 s with `nice 5`, and 0.26 s with `SCHED_BATCH`. With two slots for each core it took
0.43 s in one run: 0.07 for the first window, 0.23 to start members beside busy executors, and 0.13 to fetch rows and step.

What is left before the first task is about 0.2 s of Drumline's and Arrow's imports, spread over some 200 modules, and
0.12 s to connect, check the plan and list the files.

## A slow machine

Executors take a new task when they finish one, so a slow machine simply does fewer. What remained was the
end of each stage, which waited for its last task. A second attempt came only after four times the median and
at least 1 s, and only when nothing else was ready. So a node that took 0.9 s for a 0.1 s task could add
that to every stage, and a gang could wait for one stuck partition while thousands of others were made.

Lowering the threshold for everyone would run large tasks twice on healthy clusters. Instead a *node* is
slow once three of its last five tasks took 2.5 times their stage's median. Its tasks are raced as soon as any
other executor is idle, and it is offered work last. Overdue tasks now go ahead of new ones, on up to an
eighth of the slots.

`benchmarks/preprocessing/slow_machine.py` puts one node of four, store and all, on one core with six busy loops. Two runs each:

| | Preprocessing, s |
|---|---|
| All healthy | 3.32, 3.42 |
| One throttled | 4.33, 4.33 |
| That one removed | 4.32, 4.27 |

The scheduler from before the change was not timed this way. A slow node still serves what it stored while it
was fast, and nothing works around that unless it falls silent.

## A third round: below one Polars process

These runs are of the `host` size, on 32 idle cores. Before these changes, preprocessing took 3.44, 2.93 and 2.82 s, and Polars 2.78, 2.70
and 2.65 s. It used 61 to 72 CPU seconds, so with every core busy it could have taken 1.9 s. That was the roofline for the work as it
was. The cores stood idle for a third of the time.

| Change | CPU seconds | Drumline, s | Polars, s |
|---|---|---|---|
| [Skip lines with vectors](csv-line-skipping.md#64-bytes-at-a-time) | 61.7, 57.5, 57.1 | 2.94, 2.62, 2.63 | 2.75, 2.55, 2.68 |
| And [native pieces and sums](operator-speed.md#a-third-round), on another machine of the kind | 55.3, 52.2 | 2.60, 2.45 | 2.82, 2.68 |
| The same, on logs of another seed and a third machine | Not taken | 2.67, 2.55, 2.53 | 2.90, 2.75, 2.94 |

The roofline is now 1.65 s. Of the 25 idle core seconds, about 4 pass before the first task, and about 8 between stages and at their
ends. I took the rest for executors that wait for their node, or for the lock on its arena. Timing those calls showed otherwise: all calls
to the node took 4.6 s, reads 4.8 s, and writes 3.8 s, of which 3.4 were CPU time. But in the scan, the main thread ran for only 15.6 of
its 31 s. Even with one thread, Polars works on threads of its own, so each query wakes another core and is woken in turn.

| Executors, with no other change | Seconds | Idle core seconds |
|---|---|---|
| As they are | 2.60, 2.45 | 26.3, 24.8 |
| `SCHED_BATCH` | 2.52, 2.38 | 26.1, 24.1 |
| That, with time slices of 20 ms | 2.55, 2.54 | 26.7, 25.6 |
| `SCHED_IDLE` | 2.61, 2.63 | 31.7, 31.2 |
| Five on each node, so 40 on 32 cores | 2.46 | 21.8 |
| Each held to a core of its own | 2.32 | 19.2 |

None was kept. `SCHED_BATCH` gains 3%, and its cost beside a gang or on a busy host was not measured. Holding executors to cores gained
most, in its one run, and is the next thing to try. It needs nodes that share a host to agree on the cores, and it would keep an executor on a
core that something else has taken.
