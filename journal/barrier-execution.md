# Barrier execution: how a gang starts, fails and starts again

## The problem

Synchronous training needs exactly N processes at once, and one lost process stops all the others inside a
collective. A runtime must admit them together, notice a loss, keep the old attempt from touching the new
one, and restart without losing or repeating a row.

## What others do

This comes from reading their source and documentation. None of it was run for this entry, and "inferred"
marks what was reasoned from the code.

| | Admission | A lost member | Fencing | Rows after a restart |
|---|---|---|---|---|
| Spark barrier stage | All tasks in one offer round, or none. Later work may take the slots meanwhile (starvation, inferred) | A map stage reruns whole, up to 4 times. A result stage, which `TorchDistributor` uses, aborts the job | `barrier()` messages carry stage, attempt and epoch. Gradient sockets and checkpoint writes carry nothing | `TorchDistributor`'s loader truncates or wraps round |
| Ray Train v2 | A placement group: atomic at creation, but its other bundles stay reserved after a node dies | A controller polls every 2 s, with a 600 s health timeout, and rebuilds workers and data executors. No retries by default | The checkpoint record is overwritten with no generation condition; durability is left to shared storage | The default split drops up to N-1 rows. Mid-epoch resume is an alpha option that stores row ids |
| torchft | A quorum at every step | The group shrinks and goes on | A quorum id prefixes the keys that rebuild connections. It is kept in memory | Its sampler is documented as losing data |
| torch elastic | Rendezvous by compare-and-set, with a round number | All restart, and ranks may change. No restarts by default | The round number | `DistributedSampler` repeats rows or drops the tail |

## What Drumline does, and why it differs

**The whole gang restarts, at the same size and with the same ranks.** Like Spark's map stage and torch
elastic, unlike torchft. Going on with fewer members changes which rows meet in a step, and so the bits.
Equal bits make one comparison a test of fencing, of exactly-once rows and of checkpoints together. The
price is that every loss stops everyone, so the restart itself must be quick. This is still the default. Since 0.3.0, a run
can ask to go on with fewer members, through [`min_workers`](resizing.md).

**One durable generation number fences three things.** The controller issues it. Members connect with a key
that only that generation has; the driver drops any message of another generation; and the
commit and the abort are writes to one record. Spark fences only its own barrier messages, and Ray Train
does not fence the checkpoint record.

**The coordinator is the user's program,** not the controller or a special actor. It already has the plan,
the block locations and the function, and the controller then sees no steps or snapshots. Ray Train's
controller is an actor that is not restarted. Ours may die: a submitted job's successor opens the same run
and reads the rest from the checkpoint. It found the run by its call index until 0.3.0: see [reruns](reruns.md).

**The gang queues only when its first rows are near.** Until then its slots do the preprocessing. On a
restart it queues at once, and lost rows are remade while the members start.

**A member never returns from a failure.** It sends the driver one message and waits to be killed, with its
links to peers still open. Two reasons, both reasoned rather than observed:

- If a lost peer were an exception, `except Exception` in the user's loop could swallow it, and half-applied
  state could reach a snapshot.
- If a rank that raised closed its sockets, its neighbours would report lost peers, and the driver would have
  to guess which report was the cause. As it is, the first message is the cause, and a user's bug is never
  mistaken for machine loss and retried.

The cost is that `finally` blocks do not run on the other ranks, as they would not on a dead machine.

**Each step has a collective, and each epoch's end and the return have one of their own.** Every frame says
which epoch, batch and call it belongs to, so a rank that breaks or returns alone is named at once. Spark's
barrier counts requests, not ranks, and waits up to a year by default.
