# Reading rows seconds ahead

## The problem

On 300 machines, losing one without members stopped training for 25 s, with three quarters of the cores idle ([the run](forty-terabytes.md)).
Lost rows need five tasks in sequence: scan, merge, split, pair and encode. The first three had ended after 11 s, and the last two took 14, where we estimate 6 on a usual core.
Members had under a second of rows in hand, and dropped even those when the driver told them to ask again.

## What changed

Nothing here was timed on real machines. The host had a load of 30 to 150 on 32 cores.

| Change | Gain alone |
|---|---|
| A reader keeps the buffers that have arrived when another read fails | All of its lead, where it had none. A test counts the steps |
| It reads up to 20 s ahead, within a quarter of the store | With the change above, and one of four nodes stopped in the nightly job: no stall, against 4.6 s. These are single runs with the same bits, and second copies may have helped |
| Those reads come in groups of a second's rows | From 284 stores to four members, requests grew from 216 to 380 KB. The reader's node fell from 182 to 175 ns a row, and the sources from 122 to 108. With batches of 2,048: 238 to 181, and 134 to 110. Single runs, against 0.5.0 |
| Lost rows go to the fastest, least crowded nodes, most urgent first | Not timed. They had gone to the executors that were idle longest, and some cores are half as fast as others |
| A node whose gang is stepping answers other machines' tasks at 128 MiB/s each | On bare sockets and a link shaped to 270 MB/s, beside ten answers of 6 MB a second, 42 KB took 0.06 ms with a p99 of 0.1, as on an idle link. Unpaced: 0.5 and 3.6 to 3.9, in three turns. Three answers at once still fill that link |

## The choices

- **Far reads may be refused.** They stay pinned, so they never displace rows, and need a quarter of the store's size free on the disk. A near read that finds no room ends the generation, which a saving of time must not risk.
  On one host all are refused, since they would only take memory.
- **The lead grows by about a seventh of the pace.** The first version read half as fast again. Eight members at 35 ms a step take 165 MB/s, so that would have filled a link of 270 after each restart.
- **Each answer is paced, and not their sum.** A shared limit would make dozens of tasks wait on one machine, and be raced as stragglers. The limit ends when the gang stands still, so a recovery that it waits for is not slowed.
- **Not built: fetching into the ranges that a node keeps.** They could be dropped at any time, but the first ones stay for good, so a full store would have no room for a lead.
- **Not built: making the first epoch's rows more slowly.** In that run, steps took 75 to 80 ms while rows were being made, and 75 ms just after. Making them lasted a sixth of the epoch.

## What went wrong

A failed read kept its exception, whose traceback kept the member's current buffer pinned until a garbage collection. That was rare while a failure dropped everything.
Once the reader trained on through failures, it pinned 14 buffers, and a test with a full disk ran out of room.

## What is still poor

The lead ends with the members. So losing a machine with members and rows, without second copies, still costs the five tasks. Only cutting a lost task in parts would shorten that, and a task has one holder.
