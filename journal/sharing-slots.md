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

## A named change of size

Every rank gets rank 0's changes on top of its own set-up. The proposal also gave every rank new seeds for all generators. That would part the models of a loop
that adds noise from a generator which all ranks seed alike. So a generator gets new seeds only if it is seen to differ: between the new ranks before the restore, or between
the first and the last old rank. With another batch size alone, each rank simply keeps its state.
