# The gang finds its own shape

**This search has been deleted.** [One rule](leaving-slow-machines.md) replaces it.

## The problem

Steps are 98% of the night, and the user guessed the gang's width while Drumline guessed its machines. On 34 uneven machines, 64 workers took 41 to 55 ms a step on 32 of them, 26 to 35 on 16 and 19 to 40 on 8.
On calmer fleets 32 had won. On 300 machines a gang lay on 109, and later [restarted itself three times for nothing](forty-terabytes.md). Then it [could not leave robbed machines](where-the-time-goes.md), beside 260 idle ones.

The rules for suspects compared teams with fixed thresholds. They never left a node that was 1.5 times slower on one host, never moved a gang whose nodes were all slow, and could not change the count of machines.
They are deleted. The [race of a replica](copies.md) stays, as one of three moves.

## The design

`training/driver/shape` has a forecast, a ledger of what has been learnt, and one policy without I/O.

- **The forecast** splits each node's turn into work and distance, and predicts the step of any layout. An unknown node is taken to be like the gang's better third, scaled by its samples.
- **A move is chosen on one span of seconds, and must also gain on the next.** Spans run from 1 to 64 s, and a smaller gain needs a longer one.
- **A trial decides.** The forecast's error is kept for that count of machines, for 100 times the trial's cost. That is a factor and not a ban, so a machine that turns five times slower still gets through.

### Spare slots are not leased

| Design | Verdict |
|---|---|
| Wider leases, changed by a restart | A waiting job would wait for a checkpoint |
| Spare leases beside the members' | They need revoking, a rule for a new leader, and an answer from the driver before the other job starts |
| **No lease: the driver asks twice a second how many slots are idle** | Chosen. Another job gets them at once, since nobody holds them. The price is that helpers compete with it for up to a second, and that `status` shows those slots as free |

### A restart needs a witness

A restart by choice can end a run whose state does not come back, or change a total that no check sees. 0.7.0 took that risk to leave a slow node. As a default for every long run it is too large.
So a replica of the first team must once have agreed with its twin. It may use leases without slots, so a full cluster is no obstacle.
The price is that a gang which can have no replica, such as one with tables or one that appends to a log in each step, tries no layouts.

### The evidence outlasts the check

At a host load of 150, a gang had not left a node that was eight times slower after 60 s. A trace at a load of 100 showed one cause. On one host the check starts the relays, which begins the spells anew.
And through relays the slow node's turn read about 45 ms, where it had read 80, so the same layout promised 0.71 to 0.78 of the step, and needed 0.70. Only spans of 8 s let it through.

The policy now keeps the two forecasts that asked for the check, if a node was twice as slow as usual. It acts on them once the check has passed, if the last two spells still show that node slow and that layout a tenth faster, and the gang and the room are the same. They expire when the next check is due.

| Seconds from the check's end to the order to restart | Before | Now |
|---|---|---|
| Simulator, ten seeds, with a check of 2, 4 and 21 s | 7, 5, 0 | 1, 0, 0 |
| The throttled node of `test_moves.py`, in four alternate pairs, at loads of 18 to 180 | 12.9, 5.5, 6.1, 27.7 | 1.2, 0.9, 0.9, 2.5 |

The first choice (7 to 19 s in those runs) and the check itself (2 to 8 s) take as long as before, and both grow with the load.
At first it did not ask about the layout again. So in the simulator the ranks went to a node that had become slow during the check, which cost two restarts and up to 7% of 200 s.
Keeping the evidence across hosts too only changed the course of one simulated night, and no spells are lost there, so it is not done.
We did not try to begin the check while the evidence gathers: that would put a gang on relays for good before any layout is known to gain.

### Teams in halves

A team moves whole, and the relays' trees are fixed for a generation. To split one live would change every relay's tree between two calls, and we did not build that.
Instead a generation starts with two teams on each machine if only halves would fit on the spare nodes. That doubles the partial sums. Its cost has not been measured on real machines.

## The forecast against real steps

A step waits for the last turn, so the longest mean turn says too little among many machines. We fit a norm of the mean turns to the measured step.
On the trace of 31 machines in `night`, in spans of 500 steps, this is the slowest member's time as a share of that on all machines:

| Machines | Really | By the norm | By the longest mean |
|---|---|---|---|
| Without the worst | 0.85 | 0.93 | 0.85 |
| Without the worst four | 0.73 | 0.85 | 0.76 |
| Any 16 | 0.91 | 0.90 | 1.00 |
| The best 8 | 0.46 | 0.56 | 0.61 |

**We had expected the norm to win every row.** It is too cautious about the worst machines, whose tails are longer as well as their means. It is kept, since only it sees why fewer machines are faster.

## Replacing, on two real traces

A gang of 16 machines was replayed on the members' own times from 29 and 31 machines, with a step of twice the last turn and 2 ms. A move took 4 s, fetched no rows and cost nothing.
These are mean steps in ms, over four random starts. Each row changes one thing from the second.

| | 300 machines, with spells of stolen time | `night` |
|---|---|---|
| The gang stays | 17.3 | 13.2 |
| The policy, as first written | 15.9 | 11.4 |
| Without samples of idle machines | 15.9 | 11.8 |
| By the longest mean, and not the norm | 15.9 | 11.3 |
| A third as long a wait for small gains, which is about what we kept | 15.7 | 11.0 |
| Four times as many mild races at once | 16.0 | 11.3 |
| If a move took 1 s | 15.2 | 11.4 |
| The best fixed 16, by hindsight | 14.6 | 10.9 |

So a warm standby would gain about 4% more under spells, and we did not build one.

## What the simulator corrected

`python -m tests.simulation.shapes` has a model of its own, with long tails, drift and Amdahl's law.

| Guess | What happened | Now |
|---|---|---|
| The best forecast may be tried at once | A calm fleet went from 8 machines to 46, and stayed at 1.10 to 1.25 times the best | A try at most doubles the machines, and each machine costs the hubs time: 1.03 to 1.06, with the next row |
| Helpers scale alike for all models | With dear helpers the gang never gathered | A trial of the width measures the power |
| Layouts can wait until no replica races | On an uneven fleet one always did, and the first try came after 4 to 5 minutes | A move keeps the other teams' history, and does not hold up a layout |
| A node that was slow can be tried again by a restart | On one host that cost 8 s at 2.5 times the step, again and again | A replica races there first |
| One wait after each attempt will do | A team that had lost such races could not leave a node that then became five times slower | A grave case does not wait for a mild one |
| A second of evidence is worth as much at any span | A hiccup of 0.6 s across two spells caused a race | The shortest span needs a quarter of the step |
| Lessons by the count of machines bound the restarts | When one rank's own code was slow, each new node took the blame, and four restarts failed in five minutes | Layouts rest after each failure, four times as long each time, unless the step grows |
| A wait for each team bounds the races | That slow rank still raced 27 times in the second half hour, since a restart or a new neighbour began a new wait | After a race for each team and eight more, all races rest ever longer, until the step changes by 15%. It is now within the test's eight, and five uneven hours moved by 0.03 at most |

## On 48 real machines

**Question.** Does a range come within 1.1 times bare sockets, and beat 0.7.0 with four slots? **The first version did neither.**
These are single turns of `turns.py` with no rows, in this order, on 47 fairly calm machines of 8 cores. Runs of equal length had equal bits.

| 64 workers with pieces, unless said | Mean step, ms |
|---|---|
| 0.7.0, 4 slots | 16.2 |
| The range (1, 8), for 10,000 steps of a night's plan | **20.5,** and 19.8 in its last half, with four restarts |
| Bare sockets, on the best 32, 16 and 8 | 13.9, 12.9, 19.1 |
| This code, 4 slots; then 0.7.0 and this code with 2 | 15.5; 17.7, 20.7 |
| 0.7.0, 4 slots; this code, with a night's plan | 20.9; 17.6 |
| 256 plain workers: 0.7.0; this code, with a night's plan | 18.8; 14.1 |

The same design took 16.2 and 20.9 ms six minutes apart, so no single pair proves much. But the range's course showed four faults:

| What it did | Now |
|---|---|
| It began on 15 nodes with 2 slots, and needed three restarts to reach 32 | It starts as wide as the free slots allow |
| It kept 8 nodes at 20.0 ms against 19.6, as a tie | Another count of nodes must gain 4% |
| Its try of 32 nodes had 1 to 4 ranks on each, by differences that did not last | Even layouts are offered too, and an uneven one must promise a tenth more |
| Two robbed machines in the last seconds of a trial of 12 s decided it | Trials across hosts take 32 s or more, and compare medians |

**With those four mended it still did neither.** On another 47 such machines, at 5cf67950, once each and in this order:

| 64 workers with pieces | Mean step, ms | Median | p99 |
|---|---|---|---|
| 0.7.0, 4 slots | 14.6 | 13.0 | 40 |
| The range, for 14,000 steps and four minutes | **16.7,** and 16.6 in its last half | 14.9 | 45 |
| Bare sockets, on the best 32, 16 and 8 | 9.2, 9.6, 13.9 | 8.4, 9.1, 13.6 | 18, 18, 20 |
| 0.7.0, 4 slots | 16.6 | 15.3 | 34 |

That is 1.8 times bare sockets, and no gain over 0.7.0. It made 25 moves and one restart, and its steps were no shorter for them. No shape that it tried came under 14.7 ms, where bare sockets were as quick on 16 machines as on 32.
So the width is not what is in the way here. Two things may be, and neither has been measured apart: a rank shares pieces only with its own helpers, where the probe shares them among all of a machine's cores; and the probe's turns of three seconds, on machines ranked just before, miss most spells.
[A later trace](hops.md) has each hop.

## The final design's figures

In the simulator, over the best even shape on the truly best machines, for four seeds:

| Fleet | At the start | After 5 minutes | From then to half an hour, with its tries |
|---|---|---|---|
| Calm | 1.04 to 1.06 | 1.01 to 1.08 | 1.03 to 1.05 |
| Uneven | 1.46 to 1.99 | 1.03 to 1.20 | 1.14 to 1.19 |
| Light steps, with `min_workers` | 1.62 to 1.71 | 1.00 to 1.01 | 0.99 to 1.00 |
| Dear helpers | 1.55 to 2.72 | 1.00 three times, and 1.46 | 0.96 to 1.32 |

On its model of one host, 158 of 160 fivefold changes were followed to within 1.15 of the best in a minute. The other two stood at 1.65 and 1.67.

**On a real host that target is not shown.** `benchmarks.training.shapes --nap-s 0.004` ran three times side by side, on 32 cores with a load of 36 to 205. All bits were equal.
Two slow nodes of four gave 1.06, 1.07 and 1.09. The other two then gave 1.14, 1.15 and 3.08, and three slow nodes 1.19, 1.62 and 2.72.
Teams move one at a time there, and a race on a node that is also slow takes 4 to 6 s.

On a quiet host, at 7a6d94e1, the throttled form also missed it. Its three runs gave 1.18, 1.23 and 1.22 with two slow nodes, 1.04, 1.07 and 1.29 with the other two, and 1.34, 1.09 and 1.04 with three. All bits were equal.

## Limits

- A trial compares two stretches of time. A spell of stolen time in one can give the wrong verdict, which stands until the next look.
- A new layout is timed while it still fetches its rows, which favours the old one.
- The hubs are put on the best machines only when a generation starts.
