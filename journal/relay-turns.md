# A relay's and a hub's turns

## The problem

Between a team's last offer and its members' next work, 0.8.0 woke an idle core four times: for the relay, the hub, the relay again and the members. Bare sockets do so three times.
Each turn was also Python that ran in caches which the members had just filled. [Three teams on one host](hops.md) hide what a hub pays for each team, so we wrote
`python -m benchmarks.training.relays`: 32 teams, 42 KB, three hubs and TLS. The hubs' teams and the last team do the night's arithmetic on two cores each, and the others are made up.

**The host was a robbed virtual machine.** It lost about a third of its time, a piece took 0.6 ms, and a wake-up often took milliseconds. So the figures are those of a bad fleet.

## Where the time went

By `perf`, 44% of a hub's CPU time was the interpreter's, 35% the kernel's and 10% the cipher's. A plain relay's shares were 49%, 34% and 6%.
From the bell to the first send took 180 µs, for some seventy lines of Python and an addition of 8 µs. One answer took 50 to 90 µs to reach the board.

## What each change gains

Gangs of each build took turns of 0.25 s in random order, for 36 rounds. Each row adds to the one before. The ratios have their standard errors.

| | From the last offer to that team's sum | A hub's CPU time |
|---|---|---|
| Before | 1 (13.9 ms) | 1 (5.0 ms) |
| **The relay sends from the last member's core** (3e813439) | **0.62 ± 0.04** | 0.96 ± 0.03 |
| The three changes below | 0.58 ± 0.04 | 0.90 ± 0.04 |
| Bare sockets, with no encryption | 0.63 ± 0.05 | 0.54 ± 0.02 |

Wake-ups drown the other changes there, so we timed the turns from inside. These are medians in µs, as means of four to seven runs, with standard errors of 1 to 7 µs, and up to 23 in the last column.

| | From the bell until three parts have left | From waking to delivery: one answer; all three | A hub reads and adds a part | From the last part to the first answer; to the last |
|---|---|---|---|---|
| Python | 479 | 186; 322 | 41 | 340; 1,275 |
| A hub takes usual parts in C (2ed12928) | 490 | 173; 310 | **30** | 333; 1,301 |
| The last part too, and frames pass fewer layers (74e775cb) | **436** | 177; 331 | 30 | **278; 1,134** |
| A relay sends and delivers ahead of its rules (e8fd3d9a) | **290** | **117; 199** | 32 | 286; 1,108 |

Together they take 0.3 to 0.5 ms off a step's way, and 0.3 ms off a hub that gets all parts at once. What is left of the 290 µs is mostly the three sends, with the cipher.

### The last member's core

The member that offers last binds the sleeping relay to its own core, rings, and yields. That core is running, and has nothing else to do. The relay frees itself once it has sent.
A relay that is awake is left where it is, since moving a running thread waits for its core. With more than 256 KB it is not bound either: the member may have work to overlap.

The alternative was for that member to send by itself. It would save a switch of processes, but the TLS state, half-sent frames and the nudges would be shared with processes that run the user's code. It was not built.

### C that knows no rules

Trimming the Python gave only a quarter: 180 µs to the first send became 140. So `_turns.c` acts where the rules' answer is already known, and has no rule of its own.

- **A part** is taken if its header equals one that the rules have passed for that sum, apart from its length, digest and time. Only a team's first part counts.
- **A call** is sent if every member's note is like the last call's, no flag is wanted or under discussion, and no result waits. A new layout ends the pattern.
- **An answer** goes on the board if its header is the one that Python wrote down while it waited. The rules see it right afterwards.
  If they see another answer first, nothing more is placed. Otherwise the members might get one hub's answer while the next parts carry the digest of another's, and two hubs that differ would go unnoticed.

A test gives the same frames to a hub with and without C, and compares all that they say. The tests of `_turns.c`, with lengths that lie, also passed under the address and undefined-behaviour sanitizers.

**The cost** is about 520 lines, 300 of them C. A relay also works about 0.15 ms longer after it has sent, to write down the answers that it expects. That is hidden in the round trip, unless it is a hub and a part comes just then.

## What was not built

| Idea | Why not |
|---|---|
| A hub that wakes once, and not for each part | It would read 31 parts, about 1 ms, after the last has come. Today that overlaps the wait |
| Adding in order as parts come, and one call to wake all members | Both were there already |
| A higher priority for the relay, or polling | Both [were tried](relays.md#what-did-not-help). A hub whose cores are full is still waiting for its own team |

## What is in the way

A hub's answers leave one after another, at about 25 µs each on loopback, of which 21 are the kernel's and the cipher's. Only fewer teams for each hub, as in [districts](districts.md), shortens that.
The three wake-ups that remain are those of bare sockets.
