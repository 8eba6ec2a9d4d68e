# A run keeps its ranks

## The problem

In 0.5.0, a gang with `min_workers` that lost a machine went on with fewer ranks. The state of the ranks that left had to go somewhere, and
[616 lines](resizing.md) guessed which variables were counts, estimates, scratch space or schedules. Of 30 loops that were written to probe it, 5 were silently
wrong after going from 3 workers to 2, and five known issues had that cause. A lost machine also changed the bits.

## Options

| Option | Verdict |
|---|---|
| More cases in the guess | Each round had added some, and the list of known issues had not become shorter |
| Wait for the old size | Right, and it is what a run without `min_workers` does. One dead machine stops the night |
| Several ranks in one process | Ranks share no globals or generators, so each would need an interpreter |
| **The same ranks, as processes on fewer slots** | Chosen. Nothing is merged, and the order of sums depends only on the number of ranks |

A rank beyond a node's room gets a lease without slots, as a relay does. So the slot table, lending and failover needed no change.

## Spreading out

Moving single ranks while the gang runs would need new teams in the relays' layout, and does not work for boosters or for code that talks to a server. A restart from a fresh
checkpoint works for all, and drains already did it. The driver asks the controller twice a second whether a new placement would crowd the fullest node less.
It sends its list of failed links along, so the answer comes from the same code as the placement, and a new leader needs to know nothing.

Since a gang can now spread out later, it need not wait for its whole size. That closed the known issue of two gangs that each waited for the same free slots after a drain.
My first version let a new gang start at once too. Then a high job would have shared a few slots for ever, beside a low one that was never asked to yield. So a new gang still waits, for 30 s at most.

In 0.5.0, `workers=999, min_workers=2` meant "as many as fit". That would now start 999 processes on any cluster, so at most 8 ranks share a worker's slots.

## The step on shared cores

The fullest node sets the pace. Losing one node of eight leaves 10 ranks on 8 cores, or 5 on 4, so the least is 1.25 times the arithmetic. The goal was 1.3 times the step.

I pinned two nodes to cores of their own, had each count as a machine, and ran `benchmarks/training/turns.py` with the nightly model and 4,096 rows for each rank.
The designs took turns, such as `workers=8,step_rows=32768,pieces` and `workers=10,min_workers=8,step_rows=40960,pieces`. The host had 32 cores and a load of 30 to 60 from other work, which
ran on those cores too. So single pairs vary widely, and a quiet machine should repeat this.

At first, 5 ranks on 4 cores took 8.1, 9.6 and 8.8 ms against 5.6, 5.7 and 6.0, which is about 1.5 times. I had expected polling to be the cause, but a crowded member did not poll at all.
A trace of the pieces showed two other things. Linux woke the five members on three of the cores. And a member that lost its core in mid-piece got it back 4 ms later, while the others had nothing left to do.

| Change, in seven turns with one crowded node | The middle turn's median step, in ms |
|---|---|
| 4 ranks on 4 cores | 6.0 |
| 5 ranks on 4 cores | 7.8 |
| Each member sleeps on a core of its own, or shares one | 8.0 |
| That, and polling for 0.3 ms | 7.9 |
| That first change, and no more take pieces than there are cores | 7.3 |
| Those two, and polling for 2 ms | 6.8 |
| **Those two, and polling for 0.3 ms, as a full node does** | 6.1 |

In earlier turns without the binding, neither the limit, nor polling, nor `SCHED_BATCH` gained anything. With all three changes, the mean steps of pairs of turns compare as follows:

| Ranks on a node's cores | Call | Median ratio | All ratios |
|---|---|---|---|
| 5 on 4, one node of two | `map_reduce` | 1.19 | Twelve, from 0.91 to 1.47 |
| 5 on 4, both nodes | `map_reduce` | 1.27 | 1.21, 1.25, 1.26, 1.27, 1.48, 1.53, 2.23 |
| 10 on 8, both nodes | `map_reduce` | 1.27 | 0.59, 0.84, 1.11, 1.27, 1.30, 1.34, 1.66 |
| 5 on 4, both nodes | `all_reduce` | 1.50 | 1.35, 1.39, 1.41, 1.50, 1.63, 1.67, 2.11 |

No placement helps a cluster whose nodes have fewer than four slots, since a rank's pieces do not leave its node.

## A named change of size

Every rank gets rank 0's changes on top of its own set-up. The proposal also gave every rank new seeds for all generators. That would part the models of a loop
that adds noise from a generator which all ranks seed alike. So a generator gets new seeds only if it is seen to differ: between the new ranks before the restore, or between
the first and the last old rank. With another batch size alone, each rank simply keeps its state.
