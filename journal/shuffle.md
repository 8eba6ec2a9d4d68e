# The shuffle: an index inside each map output, merged on its node

This is the design of 0.1.0 and 0.2.0. The index inside each map output stays. Merging on nodes gave way to
[a second pass](two-pass-shuffle.md), and `benchmarks/scale/small_pieces.py` went with it.

## The problem

The target, a job of 40 TB, has 160,000 input splits and 100,000 feature blocks. With an object for each pair, as in Ray
Data's default shuffle, the driver would track 16 billion. Losing one machine must also cost about that
machine's share, and the rows must come back in the same order.

## Options

These were compared by reading and reasoning, not built side by side.

| Option | Why not, or why |
|---|---|
| An object for each map and reducer (Ray Data) | The driver's work and memory grow with the product |
| Maps push to the reducers' nodes (Dask, Spark's push-based shuffle) | Reads are large, but a lost node held a piece of every map. Dask restarts the whole shuffle, which here is 40 TB. Arrival order also leaks into the rows |
| **Each map writes objects ordered by bucket, with the index inside** (Spark's default, Daft's disk shuffle) | The driver knows only which node has each object. A lost node costs its own maps. Reads are small |

## How it works

1. A map sorts each 16 MB of its rows by bucket, and stores one object: an index of the buckets that have rows, then an
   Arrow batch (a *piece*) for each.
2. Each node sums its objects' bucket sizes. The driver adds the lists, and gives each reducer a range of buckets.
3. Where it pays, each node copies its objects into a few larger ones of the same format, ordered by bucket and then by map.
4. The driver writes one location table, which each node fetches once. A reducer's message names the table and its range.
5. A reducer asks each node once, and sorts the pieces into map order. It checks that none came twice, and that their
   bytes add up to the sum from step 2, which was taken before any merge.
6. A range too large for memory is read a block at a time, by the index, and split again through the node's store.

## The cost of a pair

The first release had no step 3, and an index entry for every bucket. The driver and controller were free of
maps x reducers, but maps, nodes and reducers paid for each pair, even an empty one. Trimming that took it only from
29-35 µs to 25-27. At 40 TB, 470,000 objects and 8,192 buckets make 3.8 billion pieces of 2 KB. We guessed 50 to 100 µs
to read one from disk. It measured 314 to 415, which is over an hour for each of 300 nodes.

`python -m benchmarks.scale.task_counts --tasks 10000 5000`, on 16 cores of a busy host. The first two rows are one run each.

| Design | A tenth, s | The whole, s | Growth | Nodes' CPU, s | Workers' CPU, s | Stores, MB |
|---|---|---|---|---|---|---|
| The first release (61143ea) | 2.4 | 34.4 | 14.3 | 190 | 289 | 592 |
| A sparse index alone | 2.2 | 30.9 | 13.8 | 232 | 193 | 440 |
| **A sparse index, and merging** | 1.9-2.5 | 12.6-15.1 | 5.5-6.7 | 46-54 | 101-120 | 836 |

A sparse index frees the maps, but a node still looks into every object for every reducer. After merging, the merge is
about 5% of a node's profile, and most of the rest is storing and serving 100,000 blocks.

## Who merges, and what becomes of the originals

Only the chosen options were built.

| Option | Why not, or why |
|---|---|
| Each map task merges its own objects | No help when the maps are small, and an executor holds only 16 MB |
| A stage of executors | It needs a slot on one given node, which a gang may hold, and new kinds of lineage |
| **The node, on the driver's request** | It needs no slot and no Arrow: pieces are opaque bytes. The node's idle size rose 0.1 MB |
| The merged object replaces its members | Half the room, but receipts, audits and adoption would all have to know about it |
| **The merged object is only a copy** | Recovery is untouched. Any failure means that the members are read as they are |

Each member is already in bucket order, so the node reads it straight through a buffer, 256 KB between turns of its loop.
The members share 8 MB of buffer. With k members of s bytes and R readers, each member costs k x s / 8 MB reads to merge and
R / k to serve, so the driver ends a merge where those meet. That is 64 members at 40 TB, and all 625 of a node's tiny ones.

Maps that are made again after a loss are merged apart, and nothing else is merged twice. A node refuses a merge that
would leave less disk free than it has spilled, drops its copies when a producer finds the disk full, and gives up on
one that has not moved for 10 s.

## When to merge

The first version merged whenever pieces were under 8 KB (1c14c8e, "Merge small map outputs on their node, behind a sparse
index"). That was a wrong guess. Reads from memory overlap with the reducers' work, but every reducer waits for the merge.
Seconds on 4 nodes of 4 slots, with two or three alternating runs of each:

| Objects x reducers, piece | Stores | No merging, dense index | Always, under 8 KB | Now |
|---|---|---|---|---|
| 64 x 256, 0.5 KB | Ample | 0.11-0.13 | 0.13-0.16 | 0.13 |
| 256 x 256, 2 KB | Ample | 0.34-0.39 | 0.41-0.49 | 0.38-0.40 |
| 256 x 256, 7 KB | Ample | 0.40-0.47 | 0.58-0.69 | 0.44-0.47 |
| 256 x 256, 7 KB | Just enough | 0.57-0.67 | 1.03-1.07 | 0.53-0.73 |
| 128 x 256, 20 KB | Partly spilled | 0.80-0.98 | not merged | 1.00-1.14 |
| 128 x 256, 20 KB | Spilled | 2.5-2.6 | not merged | 1.0-1.3 |
| 256 x 256, 7 KB | Spilled | 3.3-5.0 | 1.1-1.2 | 0.9-1.0 |
| 512 x 1,024, 1.5 KB | Spilled | 34-38 | 3.7-4.0 | merged as before |

So a node now merges in three cases: at least half of the reads would be empty; enough members are on disk, counting a
read from a spill file as 32 KB of merging (merging pieces of 40 KB gained nothing); or pieces are under 4 KB and the
shuffle takes over half the store, so the reducers' rows will push it out. What is left unmerged costs at most two reads
a row, so it follows the bytes. Shuffles too small to save 2,000 reads are left alone.

The sparse index costs about 2.5 µs more for a pair that has rows, which shows in the first rows above. The main job
does not notice. Five alternating runs of one epoch, without and with this change: `host` 8.5-9.1 s and 8.1-9.3 s,
`tight` 8.8-9.5 s and 9.0-9.5 s. The first version also copied a hot key's local pieces through TCP, which took an
aggregate from 1.3-1.6 s to 2.1-2.3 s. They are read in place again.

## Keeping the blocks the same

Checkpoints hold bucket sizes and block digests, and both follow from the pieces' bytes. So a piece is still one Arrow
message, 152 bytes for a single number. Decoding many as one stream was no large gain: 1.6 µs against 3.2 for one
column, 9.2 against 11.0 for ten, and 17 against 22 for 2 KB, for an extra copy. That cost follows the rows, so it stays.

Twenty pipelines were run on 61143ea and on the new code, and their whole records compared. One differed. Where maps
have different schemas, the old reducer joined an empty frame for each run of maps that had nothing for it, and the new
one skipped those. The values were equal, but **Polars' `estimated_size` was not**: a column cast from all null can be
one stored value until a concatenation expands it. That size decides where blocks are cut. Keeping one empty frame for
each schema in a gap still differed in 1 of 2,831 random cases, so all of them stay. It is the one place where a reducer
can still pay for each map, and removing it needs a new version of the record.

All twenty now agree, also with every merge forced, and a checkpoint saved by 61143ea after three shuffles resumed to
the same result. `tests/formats/shuffled.json` keeps eight of the old records' digests.

## At 40 TB

An extrapolation from `benchmarks/scale/small_pieces.py`. A node has 13 million pieces in 25 merged objects. It merges them in
about 90 s, while the reducers wait, and serves them in 5 to 6 minutes if it makes one read at a time. Reducers of 900 MB
take each merged bucket in two or three parts, which that benchmark does not do. With made-up records of that size, the
driver took 3 s to plan the merges and write a table of 3 MB, and a reducer 1.5 s and 39 MB to order its 470,000 pieces.
