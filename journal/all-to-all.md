# `all_to_all` on the tables' mesh

## The problem

Up to 0.5.0 every collective gave all ranks the same result, and PyTorch's `all_to_all` raised `NotImplementedError`. The way round was an `all_gather` of everything, so each of N ranks received N times the bytes that were meant for it.

## The options

| Way | Verdict |
|---|---|
| `all_gather`, and keep one's own part | N times the bytes. It stays as the fallback below |
| The [relays](relays.md)' hubs | They add vectors of equal length, and give all ranks one answer |
| A connection for each pair of ranks | Not built. 256 ranks would need 32,640 |
| **The mesh that [tables](tables.md#the-exchange) needed anyway** (f5fa7fe0) | One connection for each pair of *cells*, which are groups of ranks on one node. 256 ranks in cells of 8 need 496. It took 40 more lines |

This entry was written afterwards, from the code and its commit. The figures in the table are counts, and no option was timed before the choice.

## How a call goes

Each member puts its N pickles in its cell's shared memory. For each other cell, one member sends a single message, which has the sizes and then the pickles of all its cell's members. Messages arrive straight into shared memory, where each member unpickles its own. Every message has the call's stamp, so a rank that makes another call is named. PyTorch's two forms pass their tensors' bytes through the same call.

## What it costs

- A rank may send and receive 1 GiB in one call, which is the size of its room in the shared memory. More raises an error that says to split the call.
- A replica has no place in the mesh, so a generation that has opened one gets no replicas and no replacement.
- A gang may already have replicas at its first call. The ranks therefore first ask each other, and use the `all_gather` if any has been twinned. A trial with two ranks whose replicas were ready before the first call got the right answers that way.
- It has not been timed between machines.
