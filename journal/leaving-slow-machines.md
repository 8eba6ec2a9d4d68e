# One rule for leaving a slow machine

## The problem

[The search for a shape](shape.md) had a forecast, a ledger and three kinds of try, in 1,062 lines. It gained on traces and in its simulator, and never on real machines.

| Design | Its record on real machines |
|---|---|
| Trials of layouts and widths | "No gain over 0.7.0". In [one hour](the-hour.md), 19 trials left the step where it began, since it drifts from 23 to 33 ms between two minutes |
| Moves for a small gain | At [40 TB](where-the-time-goes.md), 293 moves, and the step got no shorter |
| Teams in halves | Never measured. It doubles the partial sums of a gang that may never move |

**All three are deleted. Their last commit is 49438fbc.** With them went the gang's wish for a layout, the survey of nodes, and the simulator and benchmark of shapes.

## The rule

A node that is far slower must still be left: on one host it took a run [from 32 s to 105](moving.md). So a team leaves if it takes twice the usual team's time for 5 s, and that costs a third of the step. Down to 1.5 times, it must be slow for longer.
At first a second counted only above twice. At a load of 140, a throttled node read 1.5 to 4.5 times from second to second, and three tests waited a minute in vain. So each second now counts by its loss.
The controller chooses the new node, and the [race](copies.md) stays as the test. A restart is left for the one case in which no node has room for the team, and still [needs a witness](shape.md#a-restart-needs-a-witness).

| How to stop tries that gain nothing | Verdict |
|---|---|
| Compare the step before and after | No. That is the trial again. A move follows a bad spell, so the next seconds look better whatever it did |
| Rest until the step changes | It was the old rule. On a robbed fleet the step always changes, and [each change made all races free again](bugs/a-gang-kept-moving-with-no-gain.md) |
| **Count the tries** | Chosen. A move that helped leaves no slow team behind, so it needs no verdict. The same ranks get three tries, or one restart. And each try of the last hour, beyond two, doubles the seconds for which any team must be slow |

On a model of 32 machines that are robbed by turns, in spells of 4, 15 or 60 s, that makes at most 8 moves in an hour.

## The width of a range

It starts as wide as fits on 16 machines, and then uses whatever slots are idle there. These are all the comparisons that we have, for the night's batch over bare sockets on machines of 8 cores:

| Mean step, ms | 8 machines | 16 | 32 |
|---|---|---|---|
| [Fairly calm](shape.md#on-48-real-machines) | 19.1; 13.9 | 12.9; 9.6 | 13.9; 9.2 |
| [Robbed](the-hour.md) | 31.1 | 17.6 | 22.4 |
| [Beside 40 TB](where-the-time-goes.md) | | 17.0; 18.4 | 26; 29 |

A far longer step would gain from more machines. Its program can raise the lower end of the range.

## What is given up

- Against imitated spells of 20 s on 48 machines, [an eager rule gained about a tenth](the-step-of-0.9.md#robbed) over this one.
- A machine that is under 1.5 times as slow is kept. Only placement at the start avoids it.
- A gang on one node, or one whose nodes all become slow, has nothing to compare with, and stays. So does one whose ranks share slots.
- `min_workers` no longer gathers a gang on fewer machines by choice. It shares slots only when it lacks them.
