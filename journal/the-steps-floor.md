# The step between machines, against its floor

## The question

With rows, a step took 1.5 times as long as the same step over plain sockets. The target was 1.1 with `map_reduce` and 1.15 without. [Relays](relays.md) seemed to add 1 ms of wake-ups and hand-overs.
How much of that can be taken out?

All figures are from 11 shared virtual machines of 8 cores and a head, with 88 workers of 2,048 rows, 42 KB, TLS on and `OPENBLAS_CORETYPE` unset. The probe over plain sockets has the same model, three hubs,
our allocator settings and CUBIC, and no runtime, rows or encryption.

## The roofline

Members and relays noted the time at each hand-over, in a build made for that. Mean ms over 3,300 steps:

| | `all_reduce`, no rows | `map_reduce`, with rows | Do plain sockets pay it? |
|---|---|---|---|
| The members wake | 0.27 | 0.24 | Yes |
| They return from the call | 0.14 | 0.16 | No |
| The update and the loop, without snapshots | 0.17 | 0.17 | The update |
| The rest of the mean team's turn, mostly arithmetic | 3.0 | 3.2 | Yes. Its whole turn with pieces took 2.1 to 3.3 |
| The slowest team's turn, beyond the mean | 2.9 | 2.7 | Yes |
| The relay wakes | 0.13 | 0.13 | Without pieces |
| It adds, encrypts and sends | 0.34 | 0.33 | All but the encryption and our Python |
| To the hubs and back, for the team that waits least | 3.4 | 3.0 | Yes. A hub's answers take 0.2 to 0.3 of it, against 0.1 to 0.2 |
| The relay reads the last answer | 0.07 | 0.07 | Partly |
| **The step** | **10.9** | **10.0** | |

So the hand-overs are indeed 0.95 ms, but plain sockets have about half of them too. What is ours alone is about 0.5 ms, or a twentieth of the step, and no single part of it is over 0.15 ms.
Moving the relay's turn into C might gain 0.3 ms, by these figures. We did not build it, since it would put the rules about copies into C for 3%.

One thing was made cheaper: a short frame is now read with one system call and no copy, where it took two and a copy. Its gain alone was not measured.

## Ways of waking

They took turns every 12 steps in one gang. Means are in ms, with each step capped at twice the median. None of this code was kept.

| | `all_reduce`, no rows | `map_reduce`, with rows |
|---|---|---|
| As built, twice | 11.25, 10.85 | 9.62, 10.17 |
| The last member binds the relay to its own core, and yields | 10.80 | 9.91 |
| The last member only yields | 10.75 | 10.10 |
| The relay is woken two members early, and polls | 10.72 | 10.41 |
| The relay polls after the first answer | 11.59 | 9.97 |
| Members never poll | 10.64 | 9.83 |
| Members are not bound while they sleep | 11.48 | 10.21 |
| No [nudges](lost-packets.md) | 10.73 | 10.15 |

The two equal rows differ as much as any others, so nothing won. Only binding showed in its own part of the turn: without it members woke after 0.39 and 0.46 ms, against 0.27 and 0.24.
A second try drew each way at random for every step, to cancel the drift. It met a slow spell, and our time limit ended it before it printed anything.

## Against plain sockets and 0.5.0

With no rows, in turns of 500 steps and then, on other machines, one of 200. Mean ms, with the median in brackets. Both releases ended with the same weights.

| | Plain sockets | 0.5.0 | This code |
|---|---|---|---|
| Plain | 9.8 (9.3), 8.6 (8.2) | 9.1 (8.4), 10.7 (10.2) | 10.5 (10.0), 8.4 (8.0) |
| With pieces | 9.3 (8.8), 7.6 (7.2) | 9.8 (8.7), 9.5 (9.2) | 12.6 (11.7), 9.2 (8.7) |
| Plain, on the other machines | 7.2 (6.8) | 13.5 (10.1) | 10.4 (8.7) |

**The targets are not shown to be met.** The plain step took 1.07, 0.98 and 1.44 times the probe's, and with pieces 1.36 and 1.21. At this size it is not measurably faster than 0.5.0.
