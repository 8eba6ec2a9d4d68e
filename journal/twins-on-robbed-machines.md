# Twins on robbed machines

**Question.** Over bare sockets, twins with two sets of hubs held 11 ms while the plain layout went from 10 to 23. Does `replicas=2` hold its calm pace too, and is that below plain sockets?

## The gauge

One quiet host of 32 cores had 15 logical machines of 2 cores, each with a network namespace. A preloaded library imitated the hosts: it made wake-ups late and stopped running threads in bursts, [as measured](hops.md).
Three machines were robbed at a time, drawn anew every 6 s. Six ranks of 2 slots took pieces of the nightly model, with no rows, so twins left three machines free. Runs of equal length had equal bits.

| Mean step of three runs, ms, before this round's work on the step | Calm | Robbed | Its runs |
|---|---|---|---|
| Bare sockets | 5.7 ± 0.1 | 9.7 ± 1.2 | 7.4, 11.0, 10.6 |
| Bare sockets, with twins and two sets of hubs | 5.3 ± 0.1 | 6.4 ± 0.5 | 6.4, 7.4, 5.5 |
| Drumline | 7.75 ± 0.12 | 14.6 ± 0.9 | 15.3, 12.8, 15.8 |
| Drumline, `replicas=2` | 8.10 ± 0.08 | **10.2 ± 0.4** | 9.5, 10.9, 10.3 |

Each run had other spells. The turns with replicas leave out their first quarter, in which the twins start. That takes 3 to 7 s.

- **Twins cost 0.35 ms when calm,** with their comparisons, checkpoints and second hubs. They use all their slots, and each post is held on both twins' machines.
- **They take 30% off a robbed step, but only draw level with plain sockets.** Their median was 8.3 to 8.7 ms. In stretches of 5 to 18 s the step was 14 to 18 ms. Those mostly fell together with teams that had lost a twin and found no node for another.

## A twin that lags

The script's late twin skips its pieces once the sum has come, so it is level at once. Ours must compute them, since twins are compared in every call. So a robbed twin falls behind, and after 1 or 2 s it is replaced, and its node is shunned for 20 s.
In 45 s that happened 8 to 10 times, and 5 or 6 times no node was left. Skipping would thin the comparison, so we did not build it.

A rough model compared other rules: a fifth of the machines work 2.5 times as long, a calm step takes 8 ms, and a new twin needs 2.5 s. These are mean steps in ms, and new twins in a minute, over three seeds of 1,000 s.

| Teams, spare machines, spell | Replace at once | Let it lag for 10 s | Shun for only 4 s | **10 s, if a twin has lately found no node** |
|---|---|---|---|---|
| 6, 0, 6 s | 10.5; 7 | 9.5; 1 | 9.7; 14 | 9.5; 2 |
| 6, 3, 6 s | 9.4; 11 | 9.3; 1 | 8.9; 15 | 9.2; 4 |
| 16, 0, 30 s | 11.2; 12 | 10.3; 5 | 10.5; 31 | 10.2; 5 |
| 16, 15, 30 s | 8.1; 13 | 9.9; 4 | 8.2; 13 | 8.1; 13 |

We had expected that letting it lag would win, since it keeps its rows. With spare machines, replacing wins clearly. The last rule is chosen: it is never worse than the first, and makes the fewest twins of those that are as good.

## Two other changes

- At 13 new twins a minute, some team nearly always lacks one. [That held checkpoints back without end](bugs/lost-twins-held-checkpoints-without-end.md).
- A hub answers the slowest relays first, so the twins that count came last. It now answers each team's quicker twin first.

**Neither that order nor the new rule for a twin that lags has been timed on the gauge.** The order rests on [the figures for teams](hops.md), and the rule on the model above.

## What is in the way

[On 48 machines](the-step-of-0.9.md#robbed), replicas took 0.9 to 1.0 times the step of plain sockets, and 1.7 times that of bare twins.

- The model gives a new twin its rows at once. [A real one fetches them for an epoch](lagging-copies.md), and the gauge had none.
- If both twins of a team are robbed, neither lags, and the gang keeps both.
- Twins need twice the slots. On 47 machines of 8 cores, 64 workers get 2 slots each on 16 machines, and not 4 on 32.

## A gang after a move

[A test's gang](bugs/a-test-of-moves-measured-speed.md) had taken 7 to 9 ms a step after its move, against 5. Two ranks on a busy host took a median of 4.79 ms before a move and 4.76 after it, when they used relays from the start.
With direct links they took 3.35 before and 5.02 after, since on one host the first new replica puts the gang on relays for good. So the relays cost it, and the move does not. Each is one run. A gang across machines has relays anyway.
