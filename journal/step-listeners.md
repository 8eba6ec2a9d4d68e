# A step pays only for what it uses

## The problem

`StepController` had 49 attributes and 55 methods. It was a state machine, a factory and an event bus, and only its code said in which order a dozen parts were called between two batches.
Adapters reached into it by private names, 39 times. And one rank with no peers took 1.3 times the CPU of the MPI script's loop.

## The parts (8bd3c1c3)

| Part | Job |
|---|---|
| `LoopState` | Where the loop stands. No I/O |
| `StepController` | The three generators, which move that state and tell the listeners. 12 attributes |
| `Parts` | Builds everything in one order, passes callbacks to constructors, and has the one list of listeners |
| `WayBack` | A restore, from the end of set-up to the first batch |
| `Calls` | The collective calls, with their flags and errors |
| `Adapter` | `gang.adapter` |

A listener overrides the events that it needs, and says whether it follows steps. A plain loop calls three listeners in a step, of eleven. When the ranks have agreed on a flag, all hear of that step's end.
`map_reduce` follows steps from its first call on, so that one call treats the loader's batch as any other dict.

One order serves all events. That moved the tables' exchange at an epoch's end behind the vote on the next epoch's first state, which changes no result. We did not make the restore a set of listeners:
its order is the thing that one wants to read.

Four callbacks are still filled in after construction, two on `Tracker` and two on its carrier, and `Snapshots` gets its tables late. `Adapter` also hands out the whole `Tracker`.

## The roofline

The model's step evicts the interpreter from the caches. So what counts is how much different code runs between two steps, and a bytecode costs about 50 ns there.
For 512 rows of 76 bytes, on a host where the model takes 750 µs:

| | The least, µs | Why |
|---|---|---|
| Picking the rows | 18 | Each is a cache miss. The script's `take` needs 35 to 48 |
| Copying the sum | 5 | 42 KB |
| Checkpoints and the check of repeated steps | 9 | They may take 1.1% of the time |
| **All** | **32** | |

## What each change gained alone

`python -m benchmarks.training.one_rank`, once for each, at a load of 70 to 100 on 32 cores. Mean µs of CPU. Checkpoints go by the clock, so a loaded host has three times as many in a step.

| | Between steps | `all_reduce` | `report` | Over the script |
|---|---|---|---|---|
| 0.7.0 | 167 | 49 | 10 | 1.23 |
| Listeners (8bd3c1c3) | 151 | 43 | 7 | 1.23 |
| Up to 16 batches are made at once (830353b4) | 121 | 45 | 7 | 1.17 |
| Three calls fewer in `all_reduce` (7dd73c66) | 112 | 39 | 7 | 1.14 |
| The same on a quiet host, three times | | | | **1.113, 1.111, 1.106** |

**The listeners gained next to nothing.** The model was 5% faster in that run too. We had guessed that the controller was a third of the time between steps, but most was the loader's chain of generators.
Making batches in runs lets all but the first find that code warm. The median time between steps fell from 159 to 42 µs with four workers, and the mean from 195 to 132.

The runs first began wherever the last had ended. A rank whose rows were late would then pay in other steps than the rest, and a gang waits for each. So they end at multiples of a power of two (904250cb).
Between machines a member still makes one batch in each wait for the sum, where that is free.

**This benchmark is kinder than the probe that found the 1.3.** It gives the script the audit too, with its third column, and runs twice as long. That probe, at a load of 125 to 155, gave 1.30 both for 0.7.0 and for this code,
whose own share fell from 221 to 174 µs while the script's model happened to run 6% faster.

So our share is still about four times the least. What is left is 60 Python calls, none of which takes over a twentieth of it.

## `map_reduce` (87bd918c)

`python -m benchmarks.training.pieces_cost` has four pieces of 512 rows in a call of 3.3 ms. Cut by hand, they cost 0.94 to 1.02 times the whole batch. Medians in µs, under load:

| In a call | Before | After | Change |
|---|---|---|---|
| Keeping the member's own generators | 120 | 17 | NumPy's object is kept as bytes. `get_state` made a dict and copied 624 numbers, for one flag |
| The running digests of what the function reads | 82 | 39 | The paths share their first steps |
| The batch's two digests | 61 | 27 | One call for each column |
| Comparing and adding the results | 56 | 25 | One call, block by block |
| Seeding, four times | 123 | 115 | |
| Copying the rows and results to shared memory | 138 | 113 | |
| The digest of all that it reaches, in a call in which it helps or is helped | 249 | 221 | |

In turn with 0.7.0 the ratio to `all_reduce` fell from 1.32 and 1.25 to 1.20 and 1.21. A quiet host gave 1.18, 1.21 and 1.23. **The target of 1.05 is missed,** and this design cannot reach it:
it leaves 165 µs, and the copies, digests and seeds alone take 300. Each keeps a promise. We rejected seeding only after a function has been seen to draw, since it can read a generator without moving it.

With helpers, a member also spends 400 to 580 µs on bringing them up to date, and 230 on the probe. Neither is shared, so at 8 slots they are a third of a turn of 8,192 rows. On 48 real machines, 64 workers of 2 slots on 16 of them took 17.7 to 20.7 ms a step, against 12.9 for pieces over bare sockets, which have no rows to fetch. Our CPU explains about 1.3 ms of that.
Another likely part is that a member with helpers shares only with those, where the bare script shares among all of a machine's processes. To do the same, someone must compute again a piece whose helper died or was wrong, after other members may have used it.

## The whole `host` job

Seconds on a quiet host of 32 cores, in three alternating rounds, at 64ae806e. The plain runs ended with 0.7.0's bits.

| | First | Second | Third |
|---|---|---|---|
| The MPI script | 52.6 | 40.1 | 38.7 |
| 0.7.0 | 60.9 | 47.1 | 53.8 |
| Plain | 59.0 | 54.4 | 54.4 |
| `--pieces 256 --worker-slots 2` | 123.2 | 120.9 | 102.1 |

So the plain form takes 1.12 to 1.40 times the script, where the target is 1.15, and the smaller share of one rank does not show in the whole job. Helpers double the time of a step of 512 rows.

Waking helpers during the update, and checking after the offer (e214aebb), gained nothing: 7.15, 6.67, 7.52 and 6.96 ms a step against 6.94, 7.20, 7.03 and 7.29, for 9% more CPU time.

## A range of slots

The bits never depended on who computes a piece, so a member may change its slots between any two steps, without telling the other ranks. Three things had to change:

- A piece has one thread whenever the *upper* bound is above one. The function may have raised its own threads.
- A batch that was shelved for the node's members stays theirs, even if helpers have come since.
- Every check also runs the helpers' probe of 8 rows. A function may keep scratch space for each length, and the ranks compare that. One that can have no helpers is spared, since another length would change compiled kernels.

## The program's CPU beside 256 ranks

[At 40 TB](where-the-time-goes.md) the program used half a core in steady steps, and a sixth of its samples were in decoding messages.

**Our first guess was wrong.** We thought that every rank sent the small model with each snapshot, and wrote code to send it once. It already was. A snapshot's message takes 0.2 ms to decode, which explains a seventh of those samples.
The rest lie in lumps of about half a second, on lines that only allocate. We take those for full garbage collections: the plan was frozen when it was made, but its outputs came later, and each checkpoint's 60,000 objects set off a search.
Whatever survives a search of over 50 ms is now frozen too (801556cb). **That has not been measured at this size.**

[Locating rows](locating.md) is the only part that grows with the pace. A window of 5,600 blocks overran the cache of 4,096, and each range took several Python calls. Now an answer's ranges are located at once (8d69bbb2).
`python -m benchmarks.scale.row_service --blocks 22 --block-rows 110000 --partitions 2048`, at the night's 62 million rows a second and in turns, took 0.29, 0.25 and 0.19 cores before, and 0.17, 0.15 and 0.15 after. Encoding the answers is now the largest part.

## What of a snapshot a step waits for

About 4 ms of CPU, one `all_gather`, and two round trips to the member's own node for each blob over 16 KB that is its own. The nightly loop has one such blob, its gradient, and the benchmark's audit adds another.
At 40 TB, 39 snapshots cost 3.2 s of a run of 180, and each waited for one rank, probably for its node's process. Handing the blobs over from another thread would hide that. We did not build it:
the snapshot's message must stay in order with the member's others, and must leave even if the next step never ends.
