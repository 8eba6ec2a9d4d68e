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

## One of each other concept

A second pass went through `storage`, `rpc`, `protocol`, `node` and `runtime`.

- **Tasks.** A global `spawn` kept tasks alive, but for most of them nobody read the error, and several classes kept lists of their own
  to cancel. `BackgroundTasks` replaces both. `asyncio.TaskGroup` did not fit: our tasks last as long as an object, not a block, and one
  failed probe must not cancel its siblings. A failure that nobody awaits is logged at once. We did not make it end the job, since a
  closed stderr under the progress display would then end a training run. Request handlers are still not cancelled before their loop
  ends, because a reservation in the store must not be abandoned halfway.
- **Wire ids.** An id was a hash of the class's name. A decorator or an attribute would add a line to each of about a hundred messages,
  and msgspec's own `tag` would add bytes to each body. A class keyword costs neither, and needs a metaclass and so msgspec 0.20.
  `FindLeader` and `GetReport` keep their old ids, because processes of different releases exchange them.
- **Reads.** Buckets, indexes and ranges share one path, which reads in place or over a socket. The node's fetcher stays: it fills the
  arena from an event loop, while the reader blocks and fills the caller's own memory. They share the socket cache, the grouping by
  source and the decoding of replies.
- **Retries.** Loops with a fixed pause use `rpc/retry.py`. Those that back off, count tries or wait for something else as well keep
  their own form.

We took the CPU time of one process before and after, in turn, three times each, on eight cores of a busy host. For tasks that process is
the driver, and for reads it is the client together with eight stores that hold 24 objects.

| Microseconds of CPU | Before | After |
|---|---|---|
| A task, one at a time | 96, 127, 135 | 133, 127, 103 |
| A task, 2,000 at a time | 10.3, 10.6, 11.4 | 7.7, 10.1, 12.2 |
| A read of buckets | 1,410, 1,279, 1,576 | 1,349, 1,462, 1,487 |
| A read of ranges | 1,310, 1,331, 1,223 | 957, 1,152, 1,013 |
| A gather | 1,583, 1,592, 1,661 | 1,133, 1,708, 1,736 |

No path is clearly dearer, but this much noise would hide a change of 10%. `benchmarks.scale.tasks` did give lower bulk rates afterwards,
24,000 to 37,000 a second against 30,000 to 49,000, with more runnable threads on the host than cores. So we also summed the CPU time of
all of a cluster's processes, six times each. A task took 16.8 to 21.9 microseconds before (median 20.3), and 18.8 to 21.7 after (19.4).

We aimed at 600 fewer lines, and got about 40. The helpers for tasks and retries cost a little more than the lists and loops that they
replaced, and a scan for names, fields and attributes that nothing reads found one: a digest of each actor's arguments.

## A third pass, across folders

The second pass had left the controller outside `Routes`, because its state machine decides when each reply leaves. A route
can now leave the reply to its handler (`add_deferred`), so the controller's subclass of `Connection` and its own table went.
Executors now raise their errors, as any actor does.

We then looked for the same logic in different folders. We used pylint's and our own comparison of functions' syntax trees,
vulture, a search of mypy's types for members that nothing reads, and a search for parameters that get only one value. The
tools found one copied function, of three lines, and three unread members. Reading found the rest: three parsers of
`/proc/PID/stat`, three lists of installed folders, two watchers of a daemon's signals, and a dozen calls that only passed
their arguments on. We have no figure from coverage, since the traced run of the quick tests passed its time limit.

These stay separate:

- **Deleting.** A worker deletes its scratch objects with a blocking call, since its next split needs the room, and it ends
  with its node anyway. The driver's collector retries, since nodes come and go. Both send the same request.
- **Loops whose pause depends on the outcome.** The collector and the leader link go on at once after some results, and an
  etcd write sends further attempts beside a slow one. `rpc/retry.py` always pauses. The campaign for a term and a generation's
  ticks also keep their own loops. The three loops that we did convert grew by four lines.
- **An S3 error from the driver to a worker** is returned as a pickled value. It is an `OSError`, and `Failure` carries only
  Drumline's own errors.
- **Tests of a record's version** in planners and operators. Old fingerprints, stage keys, joins and misread files are all in
  `data/old/records.py`. Each of the other differences is a condition around a newer step, and moving it would copy its operator.

## The count of lines

We wanted this work to leave the source smaller, and it did not. These are lines under `src`, by `git log --numstat`.

| Commits | Added | Deleted | Net |
|---|---|---|---|
| The actors, folders, names, seams and recorded plan: 19, from 25fe71f to 06bb4fb | 5,235 | 4,422 | +813 |
| The second pass, over all folders: 29, from e5ad8ca to 6378dd4 | 4,182 | 4,566 | -384 |
| The third pass: 13, from 977e17a to dc985d2 | 322 | 472 | -150 |
| All | 9,739 | 9,460 | +279 |

Commits for other work lie between those, and we picked these by their subjects. Ordinary actors alone added 378 lines, and the
recorded plan 119. The other work made the whole source much larger meanwhile: it had 39,396 lines before 25fe71f, and 53,862 at
dc985d2.
