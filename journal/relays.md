# Relays

## The problem

In 0.3.0 a node's first member added its node's vectors and talked to the hubs, and each hub was a member too. Three things that we wanted do not fit that:

- With [pieces](pieces.md), any member may end a node's work. If the first member has the slow core, the node's sum still waits for it.
- A [second copy](copies.md) joins while the gang runs. Hubs must then accept links, take the first of two parts, and never wait for a slow peer.
- A member runs the user's code, and may hold the GIL or wait in a system call. A hub that does so stops every team.

## Options

| Design | Verdict |
|---|---|
| Teach the members' native loop about twins and changing layouts | It carries out a fixed schedule and blocks until that is done. "The first of two" is not a schedule, and it would have put policy into C |
| A thread in the first member | It shares that member's GIL and core, and dies with it |
| The node's daemon | It also serves rows, with up to 0.9 of a core, and all gangs of the node |
| **A process for each team, with no user code** | Chosen. It is the shape of the prototype that reached 8.2 to 8.8 ms |

A relay is Python on `epoll`, and does the additions with the existing native `combine`. Members share only memory with it: a slot each, a counter, and a ring of four
results. The last member to offer rings an eventfd, and the relay wakes all members with one futex call. Python has neither atomics nor futexes, which is all that `_atomics.c` adds.
A gang on one host keeps its direct links until it needs a copy, since a relay adds two wake-ups to a sum of 60 µs.

Every addition is still one of the old tree, so the weights are 0.3.0's, bit for bit. That was checked in each pair of runs below.

## What relays gain by themselves

Nothing, in a step. They are what the other parts stand on. Mean ms, with no rows and `all_reduce`:

| | 0.3.0 | Relays |
|---|---|---|
| 24 workers on 3 machines, three rounds | 8.6, 7.4, 8.6 | 9.5, 9.4, 8.9 |
| The same, an hour earlier | 6.4, 7.5 | 7.1, 9.3 |
| 256 workers on 32 machines | 12.0 | 12.0 |
| The same with a 4 MB gradient, median and p99 | 51, 67 | 50, 82 |

**On few machines they cost about 1 ms.** A result passes through one more process on its way in and on its way out, and waking a sleeping virtual core takes 0.2 ms. A gang starts in 0.6 s
and not 1.2, since members dial nobody.

Where a team's turn goes, from the hub's answer to its next part, on 3 machines with pieces:

| | ms |
|---|---|
| The relay reads the answer | 0.22 |
| The members wake | 0.22 |
| The update and the loader | 0.37 |
| Before the first piece | 0.11 |
| The pieces, of which the user's function | 2.97, 2.40 |
| Cores are idle while the last piece ends | 0.37 |
| The relay wakes, adds and sends | 0.19, 0.16, 0.30 |

## What did not help

Each variant took turns with the base inside one gang.

| Tried | Mean ms | Why not |
|---|---|---|
| Members not bound to cores, 3 machines | 8.8 against 7.5 | Two members woke on one core |
| Members spin for the result, 3 machines | 7.1 against 7.5 | See below |
| Yielding, waking early, `SCHED_BATCH`, shorter time slices, a higher priority for the relay | Within 0.15 | |
| 32 machines, no rows: 1 slice answered by 4 or 8 hubs; 2 slices; 6 slices; 3 slices with 2 hubs each | 17.8, 17.7; 15.9; 17.3; 16.4, against 16.4 | Three slices stay |
| 32 machines, no rows: hubs spin | 15.8 against 16.4 | Within that spell's noise |
| 32 machines, no rows: members spin | **14.2** against 16.4 | The slowest machine's turn fell from 8.7 to 5.9 ms |
| **The same with rows,** in several variants | 13.4 to 14.6 against **12.0** | Spinning takes the cores that the node and the tunnel need to bring rows |

We nearly made spinning the default on the strength of the runs without rows.

Later, five ways of waiting took turns inside one gang on 48 machines (395dc0e, on the branch `hubs-knobs`). Mean ms:

| | As built | The relay polls for the sum | That, and members wake early | Cores are kept awake | Members spin |
|---|---|---|---|---|---|
| 256 workers, `all_reduce`, no rows | 12.3 | 11.5 | 12.0 | 13.5 | 15.2 |
| 64 workers, likewise | 24.5 | 22.8 | 24.3 | 23.7 | 24.9 |
| 256 workers, pieces, with rows | 9.87 | 9.79 | 9.85 | 13.3 | 15.0 |

Polling gains 7% with no rows and nothing with them, and burns a core on each machine. Real runs have rows, so it was left out.

## A 4 MB gradient

The target was 1.75 times 0.3.0's speed, and **it is missed: the step is as long as before.**

32 teams each send and receive 4 MB, and the hubs do the same for all of them: 512 MB in all. Each of the 24 hubs' machines carries 18.6 MB. These machines' tunnels pass about
500 MB/s, so that is 37 ms of the 50.

| Layout | MB on the busiest machine | Step that this allows, ms |
|---|---|---|
| 24 hubs among the members, as built | 18.6 | 50 |
| 32 hubs among them. In 0.3.0 that [lost packets](exchange.md#the-route), and was slower | 16 | 45 |
| 48 posts, 30 of them on the 15 spare machines | 13.3 | 40 |
| Perfectly even over 47 machines | 10.9 | 35 |
| 32 or more spare machines, as Fernhollow has | 8 | 29 |

Only the first row was measured then. So 47 machines allow 1.45 times at best, and the target needs 64.
For embeddings, which are why gradients get so large, [summing only the touched rows](pytorch.md) gains more.

### Hubs on spare machines

A relay can be only a hub, and a post can move between two steps. So c73edfa has the driver lease such relays on idle machines once sums prove long. They hold no slot.
Since the table is only a model of these tunnels, they stay only while sums are quicker than before.

| 4 MB, on 8 machines, of which 3 had no member | Before the hubs, ms | With them | Outcome |
|---|---|---|---|
| 24 workers | 39, in one second | 34 to 36 | They stayed. The second in which they joined had a step of 168 ms |
| 32 workers; 0.3.0 took 71 next | 51 to 57 | 53 to 70 | They were ended after about 5 s |

In one short turn on 48 machines at aac2f06, a step took 58.6 ms against 0.3.0's 51.0, and we saw no hub start. That was not repeated, so their gain at that size is unknown.
