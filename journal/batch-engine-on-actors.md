# A batch engine on actors

## The problem

Preprocessing and training want different things of a runtime. A batch engine wants many short tasks, slots
that come and go, and outputs that can be made again. A gang wants N fixed processes. Running both on one
cluster means deciding who holds the rows between them, and who remembers how they were made.

## What others do

This comes from reading their source and documentation. None of it was run for this entry, and "inferred"
marks what was reasoned from the code.

| | Executors | Rows between engine and trainer | After a loss | Is the remade block checked? |
|---|---|---|---|---|
| RayDP | Spark executors inside Ray actors, restarted without limit | Spark computes and caches the whole result, then a Ray task copies each partition into Ray's store. An older hand-off used `put`, which has no lineage | Ray retries the copy, and on a cache miss Spark recomputes: two lineages | No |
| Ray Data | Ray tasks, streamed by one loop under soft memory budgets | Objects in Ray's store, dealt by a coordinator actor that is not restarted | Ray's lineage, kept by the owner and evicted beyond 1 GiB. The older hash shuffle held partitions inside actors, and could not recover (inferred) | No: determinism is assumed |
| Spark | Long-lived executors that hold their own cache and shuffle files | `TorchDistributor` writes each whole partition to a local file first | Stages rerun from lineage. A barrier result stage aborts | Map outputs, by an order-independent checksum, since 4.1 |

## What Drumline does, and why it differs

**Executors are actors, as in RayDP, but they own nothing.** An executor is an [ordinary actor](one-actor-system.md) on a lease, with one method
that matters, `run(task)`. Whatever it makes goes into its node's store, and the gang reads it there. So an
executor can be stopped at any moment for a gang, or after a second of idleness, and nothing is lost.
RayDP cannot shrink without losing Spark's cache, and holds each row twice.

**Actors, and not the runtime's own tasks.** Ray Data's choice would have given retries and lineage for
nothing. But that lineage is a list of arguments for each task, and a reducer's arguments are all the maps'
outputs: maps times reducers entries in the driver. Daft's documentation prices that at about 50 GB for a
shuffle of 4,096 by 4,096. Here a reducer's lineage is one pointer to a stage. An actor also keeps a stage's
program, location table and broadcast sides from one task to the next. This choice was reasoned, and the
other was not built. Its price is a second scheduler beside that of tasks.

**There is one lineage, and it is the plan.** The driver keeps, for each task, the rows, size and digest of
what it made, and the node that has it. Nothing is evicted. A successor of the driver builds the same plan,
lists the stores, and adopts what it finds. In Ray, an owner's death discards surviving copies.

**The consumer pulls.** The gang's row service tells the scheduler which partitions it wants, most urgent
first, and the scheduler follows lineage from those to whatever is missing. First runs, backpressure and
recovery are this one mechanism: a lost partition is simply missing again. RayDP and Spark finish the whole
result before training starts. Ray Data streams, but pushes, and needs a guard that lets budgets go to escape
deadlock.

**Every remade output must match its first digest, order included.** A checkpoint holds a position in the
rows, so the same rows in another order would be a wrong answer, and Spark's checksum would pass them. With
the check, second attempts are harmless too, which is what lets the scheduler race slow machines. The digest
is 3 to 4% of the nightly job's second stage. The real price is that nothing may depend on the cluster: the
numbers of splits and buckets follow from the data alone, and each task runs on one thread.

**A stage's objects are named after its inputs' digests.** Without that, a successor could adopt reducers
made from one run of a random function and remake the others from a second. That is SPARK-23207, where a
retry silently left 931,532 distinct rows of 1,000,000. `test_a_successor_adopts_only_what_matches_its_inputs`
holds it.

**Stages are planned one at a time, from measured sizes,** like Spark's adaptive execution. The price is a
barrier after each. On the nightly job the barriers and one-task stages idle the cluster for about 0.3 s.

## Mistakes found by reading the recovery paths

- **Copies of a broadcast side did not outlive its maker.** The scheduler counted nodes that had fetched it
  as holders, and its unit test passed, but their stores dropped the copy after 5 s. A trace of a kill showed
  three more stages running in turn before any lost row could be remade, about 0.3 s. Fetched sides are now
  the node's own objects, and go with their stage.
- **A damaged spill file could be retried for ever.** The store still listed the object, so the driver took
  the node for unreachable, and shunned it. A cluster's only node is never shunned. A store now checks its
  spill files' lengths when it is asked for its list, and forgets the damaged ones.

A reader does not check the digest of what it reads, since it reads ranges. A bit that flipped in
a spill file went unnoticed until those files got [checksums](spill-checksums.md).
