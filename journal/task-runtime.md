# The task runtime: one keeper, and batches

The keeper and the `Ledger` of this entry are now called the task manager and the reference table. Datasets and gangs had
actors of their own until 0.3.0: see [one actor system](one-actor-system.md).

## The problem

Tasks and actor calls should mean what they mean in Ray, and run three times as fast, both one at a time and in
bulk. Ray's core is C++. Ours is Python, so the only way to win is to do less for each call.

## The design

**The driver keeps every record of its job.** In Ray, whichever process makes a ref owns it, and the ref dies with
that process. Here one `Ledger` counts all holds and has all lineage. There is no protocol for borrowing refs, a
ref or an actor outlives the task that made it, and the ledger is a state machine that seeded tests can drive.
The price is that every call passes through one Python thread, even from one actor to another. Datasets and gangs
do not pay it: they lease workers and talk to them directly. Distributed ownership was not built, so this choice
rests on reasoning, and not on a comparison.

**Workers are leased, and kept for half a second.** A call then costs one frame each way, and the controller sees
nothing of it.

**Short tasks travel in batches** that are expected to take 2 ms, going by what the function took last time. A
batch has three costs, and each has a remedy:

| Cost | Remedy |
|---|---|
| A task that proves slow holds up those behind it | After 10 ms, a second thread in the worker sends the results so far, and hands the rest back |
| After a crash, nobody knows which task did it | They run again one at a time before any is charged a retry. Those with `max_retries=0` are never batched |
| Cancelling one would disturb the others | It is stopped once it is alone on its worker |

**Plain arguments skip cloudpickle,** a dropped ref is one integer in the next batch of orders, and a waiting
`get` sleeps on a bare lock.

## Measurements

`python -m benchmarks.scale.tasks` and `benchmarks/peers/ray_core.py`, in turn, on 16 cores of a 32-core VM whose other
cores were busy. Each has 8 nodes of 4 slots and one driver. The table has no-op calls a second: the range over
all 2-second rounds, and the ratio of the medians.

| | Drumline | Ray 2.61 | Ratio |
|---|---|---|---|
| Tasks, one at a time | 3,133–4,712 | 292–311 | 12 |
| Tasks, 2,000 at a time | 47,913–70,447 | 5,350–5,825 | 11 |
| Actor calls, one at a time | 3,214–3,885 | 479–547 | 6 |
| Actor calls, 2,000 at a time | 42,928–63,956 | 4,554–4,839 | 10 |

Later, with those other cores overloaded about ten times, the medians were 1,518, 36,321, 1,324 and 37,675 against
Ray's 152, 3,683, 435 and 3,952: ratios of 10, 10, 3.0 and 10. The closest case is one actor call at a time, where
neither batches nor kept leases help. On an idle 32-core host Ray has made 970 to 1,106 of those a second, which
would also leave a ratio of little over 3.

**What batches are worth,** on the overloaded host, with `MAX_BATCH_CALLS` changed. Without them, an actor would be
less than twice as fast as Ray's.

| Most calls in a batch | Tasks a second | Actor calls a second |
|---|---|---|
| 1 | 15,075–22,269 | 5,704–7,516 |
| 16 | 43,505–44,322 | 24,509–32,821 |
| 1,000 | 45,717–47,200 | 39,235–43,905 |

**What the one keeper costs,** in the same run. With actors calling actors, four pairs make less than twice the
calls of one pair, so a job's ceiling is about 60,000 calls a second however large its cluster.

| Pairs of actors | One at a time | 2,000 at a time |
|---|---|---|
| 1 | 1,942–2,132 | 31,982–32,617 |
| 4 | 6,040–6,954 | 55,652–59,266 |

## A driver that runs for long

Twelve patterns each ran for five seconds while their refs were dropped: tasks, actor calls, puts, large results,
nested tasks, failures, polls, chains, new actors and new functions among them. In ten, the driver's memory and its
count of objects stayed flat, at 50 to 60 MB. A chain of large results keeps its lineage on purpose, up to 128 MiB.

New functions leaked. `dl.remote(lambda: ...)` in a loop, closing over 100 KB, took the driver from 60 to 299 MB.
The design had assumed that a program has few functions, and kept each until the job ended. Now the process that
defines a function holds a ref to it, tasks and actors that may run again point to it, and a worker is told what
to forget when it is sent a new one. The same loop stays at 48 MB. Listing the function among each call's refs
would have been simpler, but adds a hold and a release to every call.

The limit on lineage does not count a function's size, since most are shared. So a chain of large results, each
from a new function with a large closure, can still hold more than 128 MiB.

## A worker that outlives its node

The independent check killed a machine, process by process, on a host with a load of 90. A task's result then was
`Error: in make: [Errno 104] Connection reset by peer`. Its node had died first. The worker failed to store the result, and lived long
enough to report that to the driver, which took it for the task's own error and never ran the task again.

Now a worker that loses its own node's store ends at once, and the usual rules for a lost worker apply. Having the driver
retry on that class of error would have missed `dl.put` and `dl.get` inside a task, whose errors the user's code can catch or wrap.
If the node is in fact alive, the end counts as a crash, so the attempts are bounded.
