# Sharded tables

## The problem

With a table of 16 million rows of 8, every member held all of it and got the union of all touched rows. On 16 workers that took
229 ms a step and 1.3 GB a member, and both grow with the gang. The dense model alone takes 3.5 to 5 ms.

## Who owns a row

| Option | For | Against |
|---|---|---|
| Ranges of ids | Another `workers` reads only its own range | Vocabularies put the busiest ids first, so rank 0 would serve most lookups |
| `id % ranks` | Even | After a change of `workers`, every rank needs a part of every saved piece |
| **4,096 fixed stripes, of which a rank owns a run** | Even, and one stored order for any gang. First values are seeded by stripe, so they depend on neither the gang nor `rows` | A tiny table is padded to 4,096 rows. With 1,000 ranks, shares differ by a quarter |

## The exchange

The relays' hubs add vectors that are equal in length, so tables have a mesh of their own. A *cell* is a subtree of the sum's tree that
lies on one node. Its members merge their rows in shared memory, and each carries the traffic with a few other cells. Adding by node
instead would make the bits depend on the placement. A cell has at most √ranks members, or one member of a lone node would merge everything.

A step sends its gradients, the dense vector and the next batch's ids, and gets back the sum and the next rows. The dense vector is
one more table, whose rows every rank touches, so it needed no code of its own.

**Whether to exchange must not depend on ids or timing,** or one rank would wait for a call that another never makes. So the next batch
is awaited and not merely polled, and a lookup of an id that was not sent ahead is an error. The first idea, to fetch on a miss, cannot work.
A rank on the mesh and one on the relays never see each other's stamps, so the heartbeats carry call numbers and the driver names that mismatch.

Hot spots, for 16,384 ids with a skewed distribution, as the best of 40:

| | NumPy, ms | Ours, ms |
|---|---|---|
| Adding gradients by row | 0.43 | 0.045, in C |
| Merging 8 lists in the tree's order | 0.36 | 0.093, in C |
| Distinct ids with their places | 0.33 | 0.23, by one sort. We had guessed five times as fast |

The optimisers stay in NumPy. Whole steps are in [the page of figures](operator-figures.md#embedding-tables). In the three turns, PyTorch with a table was 9.2, 14 and 18 times
as fast as DDP on gloo, and 2.2, 4.6 and 4.8 times as fast as TorchRec. The host's load was 40 to 60 on 32 cores, and highest in the first turn.
With 64 workers in cells of 8, a member used 13 ms of CPU a step, as with 16. Nothing has been timed between machines.

On that busy host, a PyTorch step of 16 ms of CPU spent 7 in the model and 6.6 in the table: sockets 1.5, the optimiser 1.0, merges 0.65, sorting
the next ids 0.6, meetings 0.5, and under 0.5 on each other part. So there is room left, but in no one place. Sorting two steps ahead, while bytes travel, is untried.

A rank's second copy would need every answer twice, and a way to join the mesh. That is not built, so such runs refuse a hand-over.

## Earlier states

A restart runs set-up and the code above the batch loop again, and both must see the table as they did. Keeping the epoch's first state
always would double the checkpoint. Leaving it out would give a validation at the top of an epoch other numbers. So a table is kept
at its first use in such code, and not otherwise. The state at the loop's end is likewise copied only before a later update.

## Volumes

Two holders took every rank's rows. We weighed lists of parts in the controller's record against further artifacts, and chose those:
the controller already copies, drains and checks an artifact. The record gains one number, and a part's volume follows from its digest.
The whole is confirmed once every volume is noted, and only then are older ones pruned. Each volume is one more set of holders that
can be lost together, so there are at most 16, and only for tables.

If a volume's holders are all lost before the confirmation, the run goes back. A new leader that hears of any noted copy cannot know
that the commit was unconfirmed, so it does not go back, and the run fails as for any lost checkpoint.

## What went wrong

- A step always updated a PyTorch module's table, so that a rank without gradients would not miss a call. Lightning takes one more batch
  at `max_steps` and leaves it, which moved Adam's count: a resumed run had other bits. A batch that is left untouched is now no update.
- The check of repeated steps, a retry's trial of the end, and a warm start's identity each read only tracked state. A search for its readers found them.
- A lazy `init` function would have seen a loop variable's last value, so it runs at once.

## Scoring

Serving rows from actors would hold slots and need its own recovery. Instead a node copies the table to its disk once and maps it, which
is as fast as memory where the rows fit. For any size there is a join with `to_dataset`. On 8 nodes with a limit of 700 MB each, a table of
896 MB trained and saved in 8 s, and scored 100,000 rows in 3 s by the join and 7 s by a first lookup. That limit does not count the page cache.
