# One actor system for tasks, executors and members

## The problem

The design says that the batch engine is hosted on a general task-and-actor runtime. In 0.2.0 it was not. `data` and the gang never
used `ActorHandle` or `.remote`. They had a second protocol (`Construct` and `Invoke`), and four pieces of code turned a lease into a
running worker. So a user could not have built our engine on our own runtime, and a fix to one path missed the other three. One such
miss was a real deadlock: two counters tracked one loan of slots.

## What the engines needed

We listed what the private protocol gave them, and made each item public ([docs/tasks.md](../docs/tasks.md#placing-actors-yourself)).

| Need | Public form |
|---|---|
| Choose where an actor runs | `options(lease=)` |
| Give slots back to other jobs | `dl.lease_pool`, with `on_revoke` |
| All slots or none | `dl.reserve` |
| Call from an event loop | `await ref` |
| Tell a crash from a lost machine | `dl.exit_of` |
| Never lose a small result with a store | `inline=True` |
| Fork after importing PyTorch | `preload=` |

## Options

1. **Keep the second protocol, and share only the code that starts workers.** This was the least work, and would have left the claim false.
2. **Make engine tasks ordinary tasks.** The task manager keeps lineage for each task and a record for each ref. A shuffle would then
   cost maps times reducers in the driver ([batch-engine-on-actors.md](batch-engine-on-actors.md)).
3. **Ordinary actors on leases that the engine holds.** Chosen. The engine keeps its own scheduler and lineage.

The worry about the third was speed, since every call now passes through the task manager and its reference table. We timed the commits
before and after (faeb0c7 and 97f1479) in turn, four times each, on a quiet host of 32 cores:

| | Before | After |
|---|---|---|
| `host` size, 5 epochs | 16.9, 17.9, 18.9, 16.7 s | 16.3, 18.4, 17.7, 17.1 s |
| Its first step | 3.97, 3.90, 4.32, 3.79 s | 3.86, 3.97, 4.22, 3.83 s |
| Tasks a second, one at a time | 2,470 to 2,850 | 2,690 to 2,920 |
| A 42 KB all-reduce of 64 ranks, median | 1.41 to 1.96 ms | 1.39 to 1.79 ms |

The medians of the whole job differ by 0.3%, and the weights are the same bits.

## What we got wrong on the way

- **`exit_of` was ready as soon as `kill` was taken.** A generation waits for its members' last prints, which come before the news of
  a process's end, so it would have cut them off. It is now ready only once the process is gone.
- **`remote` looked up the innermost open session.** With two sessions open, one engine's executors would have gone to the other cluster.
  A session's own thread now always means that session.
- **A package named `train`,** as first planned, would replace the function `dl.train` as soon as it was imported. It is `training`.
- **Moving `linux.py` to the top of the package made nodes import Polars.** `from drumline import linux` went through the package's lazy
  `__getattr__`, which loaded every public module in search of the name. It now looks for a submodule first.

## What came out of it

The engine used to park leases on nodes that it shunned, because a lease that it gave back would be granted there again. With one record
of node health, pools tell the controller which nodes to avoid, and parking went. Three deleters became the one that retries. The
session's parts depend on `ClusterLink` and not on `Session`, which broke a circle of ten files.

A group is a run without checkpoints. A record of its own would have been a new stored format, with the same life as a run's.

We expected the source to shrink, and it grew. This step deleted 1,100 lines and added 1,480: the public calls and their checks, a
generation's events and instructions as types, and the imports of smaller files.
