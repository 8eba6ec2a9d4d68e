# A relay's and a hub's turns

## The problem

Between a team's last offer and its members' next work, 0.8.0 woke an idle core four times: for the relay, the hub, the relay again and the members. Bare sockets do so three times.
Each turn was also Python that ran in caches which the members had just filled. [Three teams on one host](hops.md) hide what a hub pays for each team, so we wrote
`python -m benchmarks.training.relays`: 32 teams, 42 KB, three hubs and TLS. The hubs' teams and the last team do the night's arithmetic on two cores each, and the others are made up.

We had a quiet virtual machine, and a robbed one. That lost about a third of its time, and a wake-up there often took milliseconds. **No change was timed alone on real machines.**

## Where the time went

By `perf` on the robbed machine, 44% of a hub's CPU time was the interpreter's, 35% the kernel's and 10% the cipher's. A plain relay's shares were 49%, 34% and 6%.
From the bell to the first send took 180 µs, for some seventy lines of Python and an addition of 8 µs. One answer took 50 to 90 µs to reach the board.

## What each change gains

Gangs of each build took turns of 0.25 s in random order. These are three runs of 16 or 17 rounds on the quiet machine, and each row adds to the one before.
The waits count from the last offer. The first column's ratios have standard errors of 0.05 to 0.07, and the others' 0.01 to 0.05.

| | That team's wait: a turn's median | Its lower quartile | Until all teams have the sum | A hub's CPU time | A relay's |
|---|---|---|---|---|---|
| Before | 1 (0.7 to 2.0 ms) | 1 (0.67 ms) | 1 (2.1 ms) | 1 (2.7 ms) | 1 (0.51 ms) |
| The relay sends from the last member's core (3e813439) | **0.50** | **0.87** | **0.77** | 1.03 | 0.96 |
| A hub takes usual parts in C (2ed12928) | 0.50 | 0.87 | 0.78 | **0.93** | 0.96 |
| The last part too, and frames pass fewer layers (74e775cb) | 0.47 | **0.81** | 0.73 | **0.87** | 0.93 |
| A relay sends and delivers ahead of its rules (e8fd3d9a) | **0.40** | **0.70** | **0.67** | 0.90 | **0.83** |
| Bare sockets. They have no encryption, and their members send | 0.26 | 0.45 | 0.71 | 0.41 | 0.14 |
| With two replicas: all four changes, over none | 0.43 | 0.83 | 0.81 | 0.89 | 0.93 |

On the robbed machine the first change took the wait from 13.9 ms to 0.62 ± 0.04 of that, and all four to 0.58 ± 0.04. Bare sockets had 0.63 ± 0.05.
**While other programs filled the same cores, the first change lost:** 1.17 ± 0.06, and 1.01 ± 0.06 with all four. With replicas it was then 1.06 ± 0.09. We think that the member yields to a stranger.

**A whole step gains far less.** Three machines of 4 cores on the quiet host drew each change at random for each step, with imitated theft. The imitation was told that a core which yields has not been idle, and to keep its own memory writable in forks.

| µs, in three runs | The last member's core | Ahead of the rules | Usual parts, of only three teams |
|---|---|---|---|
| Calm: a step of 6.0 ms | +8 ± 26 | −103 ± 26 | +32 ± 26 |
| Robbed: 14.1 ms | −250 ± 160. The runs gave +480, −580 and −650 | −230 ± 160 | +70 ± 160 |

We also timed the turns from inside, on the robbed machine. These are medians in µs, as means of four to seven runs, with standard errors of 1 to 7 µs, and up to 23 in the last column.

| | From the bell until three parts have left | From waking to delivery: one answer; all three | A hub reads and adds a part | From the last part to the first answer; to the last |
|---|---|---|---|---|
| Python | 479 | 186; 322 | 41 | 340; 1,275 |
| A hub takes usual parts in C (2ed12928) | 490 | 173; 310 | **30** | 333; 1,301 |
| The last part too, and frames pass fewer layers (74e775cb) | **436** | 177; 331 | 30 | **278; 1,134** |
| A relay sends and delivers ahead of its rules (e8fd3d9a) | **290** | **117; 199** | 32 | 286; 1,108 |

There they take 0.3 to 0.5 ms off a step's way, and 0.3 ms off a hub that gets all parts at once. What is left of the 290 µs is mostly the three sends, with the cipher.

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
The three wake-ups that remain are those of bare sockets. A hub still takes twice their CPU time, for the cipher, the Python around each read and send, and its own team's work.
