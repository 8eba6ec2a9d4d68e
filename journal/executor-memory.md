# What still grew with the input

**Problem.** Several awkward inputs took a node of one slot and a 64 MB store past its 214 MB. A fixed excess is a nuisance,
and one that grows ends a large job. So each case of `benchmarks/preprocessing/awkward_inputs.py` ran at two sizes, on two nodes.
Figures are the largest node's MB, from single runs on a busy host.

| Case | 30 million rows | 120 million | Fixed, 120 million |
|---|---|---|---|
| `explode` after `range(blocks=)` | 394 | 1,411 | 154 |
| After `repartition(1)` | 481 | 1,479 | 124 |
| After `repartition(by=)` | 671 | 1,157 | 144 |
| Between that and a function | 1,197 | 2,334 | 203 |
| After a function without `schema=` | 501 | 1,207 | 256 |
| A multiplying join after `repartition(by=)` | 279 | 354 | 212 |
| `top_k` of a hot key | 699 | 2,145 | 210 |
| A sort whose wide rows lie together | 703 | 2,402 | 232 |

The earlier columns ran the cases back to back, and the last on fresh executors, which lowers it by up to about 100 MB.
The join was suspected wrongly: it always cut its result, and only showed what the case before had left.
The last row was not on the list. It came from reading how a sort's ranges are sized.

## Old runs

No fix of these can keep the old blocks. A stored block is read whole, and sinks cut a frame by its total size, which is
unknown until all of it exists. `top_k` returns its values in an order that depends on every input row.
So the dataset's record became version 2, and the planner asked it at three places. ([Version 3](physical-plan.md) records the plan instead.) Results that are small stay whole in both versions.
Of 16 plans, all gave the first release's counts and digests when given its record. Without it, the 11 ordinary ones did
too, the nightly job among them.

`materialize()` runs before any record is known, and a run's terms name its blocks. My first answer made the rows again
when an old record was opened. Its test passed, and a real old checkpoint was refused: terms are compared first. Now a refusal
over the data makes materialized inputs again, the old way, and asks once more. A resume with truly other data pays for that too.

That cannot help a program that calls `collect()` first: its Python code has used the rows before `train` names a run.
Letting the cluster choose fails once it holds runs of both versions, and collecting with version 1 for ever gives up the
bound on memory. So `DRUMLINE_DATASET_VERSION` sets the version of all new queries, and the refusal names it. Written
results need nothing: files that are left alone are pinned, and files that are written again were always refused.

## Expansions

Frames after `repartition` were never cut, because a function may need whole keys. `logical/properties.py` finds where that is so.

| Option, where a function follows `repartition(by=)` | Verdict |
|---|---|
| Shuffle again after the expansion, as after a join | Every small `explode` would pay for a shuffle |
| Cut only where no key spans the cut | Keeps the order, but keys alternate in a shuffled frame |
| **Order the frame by the keys' hash, and cut between keys** | Only frames that are too large pay |

Only the last was built. It moves rows, and a `random_split` draws by place. If one side went to a function and the other
did not, they would overlap. So nothing before a split may depend on what follows it. Where the keys cannot be traced, the
frame stays whole: a wrong answer on large inputs alone would be worse than the memory.

A function that returns far more than it got is left alone. Its input is at most a frame or one key, and it can yield parts.
To cut its input, its growth must be known first. Small first frames would reorder every such job's rows, and a trial
whose result is thrown away would repeat the function's side effects.

## Hot keys and sorts

`top_k`, `head`, `unique` and their like choose from a group what they would choose from their choices in each frame.
They are split so only for a key that does not fit, and other keys' results are as before.

A sort's ranges have equal numbers of rows, and there are at most 100,000, so at 40 TB each would have 400 MB. A range
that does not fit is now sampled and split again through the node's store, as a join's is. That doubled the wide sort's time.

## The allocator

With that fixed, the wide sort's executor still held 195 MB, of which 160 were glibc's heap, mostly holes. With buffers over
1 MB mapped apart it held 72, but took half as long again.

| Option | Hot sort | Wide sort |
|---|---|---|
| Nothing | 299 | not measured |
| Trim after each frame, once the executor has grown by 96 MB | 226 | 297 to 375: a reader that splits its range yields no frame |
| **The same from a thread, every 50 ms** | 222 | 220 |

The nightly job's executors grow by 80 MB at most, so they never trim. What remains above 214 MB is live: an expansion may make
32 MiB at once, and each step holds its last frame while it makes the next.
I took it that Polars' allocator could not be asked to give back. The next section corrects both beliefs.

## Two allocators, and frames that nobody needed

Later, eleven cases of `growth.py` and TPC-H's query 13 were at 221 to 336 MB. I suspected the larger tasks and the compression
buffers, and split each node's peak by process. The node took 15 MB and the warm parent 33, which leaves a lone slot's executor
about 100. It had 140 to 240. These are the largest node's MB, with the cluster's CPU seconds in brackets, from single runs
on a busy host. A peak depends on how full the store happens to be, so each may be off by 20 MB or more.

| Option | Semi join, 30 million rows | Query 13 | Chain of ten joins |
|---|---|---|---|
| Before | 232 (17.0) | 257 (7.6) | 334 (19.6) |
| Steps drop each frame as they pass it on | 224 (16.1) | 258 (7.5) | 248 (17.0) |
| That, and neither allocator keeps freed pages | 152 (27.4) | 161 (15.6) | 230 (35.5) |
| That, and both give back once the executor has grown by 74 MB | 192 (18.1) | 204 (8.1) | 241 (29.2) |
| **The same at 60 MB, and three of the chain's sides in a stage instead of five** | not measured | 183 (12.1, on a cold cluster) | 204 (27.6) |

So the common cause was the allocators. Polars uses jemalloc, NumPy and Arrow use glibc, and each kept its own peak: 70 to 90 MB
between them. Only the chain was large in live frames, because a generator's loop variable holds a frame while later steps work.
Setting jemalloc alone to keep nothing saved 1 to 17 MB in the executor, since glibc's heap could then grow further before its trim.

jemalloc can purge on request, but Polars does not export `mallctl`. `operators/allocators.py` finds it in the library's symbol
table, once in the warm parent, in about 6 ms. That leans on a private name. Polars is pinned to one minor version, a test fails
if the name goes, and without it an executor only keeps more. Making NumPy allocate through Polars was not built, as Arrow cannot.

The limit now follows from the promise: 150 MB, less a slot's share of the node's own 66 MB, less 24 for copied pages and for
growth between two checks. That is 60 MB with one slot, 93 with two and 109 with four, where it was 96 for all. The price is paid on
nodes of one slot: the chain takes 40% more CPU time. With two of its sides in a stage it took 192 MB and 23.5 s, but then any two
joins with sides of 10 MB would store all the passing rows, however many. An executor far above its limit is
checked less often, so as not to slow a function that holds a model. So the case that followed the giant dictionary began at 501 MB, and
took 200 alone. None of this changes a block. Where a stage ends is a
recorded choice.

A hot key's `mode` now tallies each frame, splits the tallies by value through the store, and keeps the commonest values in the
order of their first rows. Polars then evaluates the expression on those alone, which gives the same result.
With whole frames it took a node to 251 MB, and with parts of 4 MiB to 193.

## The store hid part of the peak

A node's peak includes only those pages of its store that were touched. The `explode` between `repartition(by=)` and a function,
once measured at 227 MB, took 188 before anything was changed. So the benchmark now also prints what a node holds beside its store, for which
the promise allows 150 MB. On fresh executors that `explode` took 148. `map_batches` held its last input and result while the next were
made, but dropping them showed no gain (146 and 150), and nor did the same in the Parquet reader, where it was not kept. The peak follows the point at
which memory is given back. So the margin went from 24 MB to 32, and the limits above are now 52, 85 and 101 MB. Then the `explode` took 139 and 140,
and still 180 on executors that had just ranked and read Parquet.

## Could jemalloc be configured instead?

`_RJEM_MALLOC_CONF` is the supported way, so it was measured against the purge, with the symbol hidden. These are `growth.py`'s cases at
30 million rows, on four nodes of one slot and a busy host. Each cell has the range of three runs: MB beside the store, and the cluster's CPU seconds.

| Option | Full join | Hot median | Chain of ten joins |
|---|---|---|---|
| No purge, 5 s decay: a build without the symbol | 184–188 (38–45) | 172–182 (32–34) | 175–181 (21–23) |
| 200 ms decay | 162–177 (36–40) | 162–179 (30–32) | 180–186 (18–20) |
| 20 ms decay | 166–172 (38–43) | 157–166 (31–32) | 179–184 (20–22) |
| **Purge near the limit** | 152–158 (44–48) | 151–155 (30–34) | 178–181 (25–28) |
| **The same with the margin of 32 MB**, two runs | 147–155 (44–48) | 145–149 (36–38) | 172–180 (23–27) |

No decay at all, and `oversize_threshold` of 1 MB, were measured with the store included. They held about as little as the purge, but the full join took 62 and 57 s
against 46, and a semi join 9 to 10 s against 7. A setting is fixed when the warm parent imports Polars, so every executor pays for it, and the purge
costs only those near their limit. The short decays are cheaper here but miss the bound, and half a second [slowed the nightly job](worker-allocators.md).
So the purge stays. With a stripped copy of Polars' library, queries gave the right answers and kept more memory. No option helps the chain, so its excess is not jemalloc's.

## Ranks inside `agg`

I had set `rank` aside because it gives a list as long as the key. But it is nearly always reduced, or used in a filter. The windows' rank is a
plan of several stages, and to use it would make every query pay for a rare hot key. Instead `operators/ranks.py` sorts that key's values through the
node's store, as a large sort range is, numbers them, and sorts them back. The ranks become a column, and what remains of the expression is split as
before. Spearman's correlation is Pearson's of two such columns. An expression that sees its group only through `filter` is given just the rows that pass.

| Key of 10 million rows, single runs | Before: MB beside the store (s) | After |
|---|---|---|
| Mean rank | 548 (5.6) | 154 (9.3) and 177 (9.8) |
| Filter by rank | 529 (4.8) | 161 (10) |
| Spearman | 653 (11) | 178 (57) and 186 (18) |

That is still above 150 MB. I did not find out why one run took 57 s; the host was oversubscribed. Runs of 0.2.0 and earlier keep the old way, since sums of ranks round differently.

## Giant Parquet dictionaries

Arrow holds the decompressed page and a copy: 307 MB for 160 MB of values. It grows with the writer's row group, and any row may name any entry.

| Option | Verdict |
|---|---|
| Ask Arrow for the indices alone | It does so only for texts, and still holds the dictionary |
| A decoder of our own | Types, nesting and cuts would be written twice, and old runs depend on the cuts |
| **Show Arrow plain pages, made from a dictionary on disk** | Only pages and levels are ours |

Only the last was built (`io/parquet_dictionaries.py`). The dictionary is decompressed in blocks into a file without a name, in the job's scratch folder.
Indices are grouped by the 4 MiB window that they name, and each window is unmapped after use. A changed footer points Arrow at the made pages.
Snappy has no streaming form, but its usual compressors start afresh every 64 KiB, so a walk over its tags finds places to cut. LZ4 is decompressed whole, once.

Measuring ordinary files showed a case that nobody had listed. Arrow holds about 4 MB for each column, so 100 columns with PyArrow's default
settings took a node to 499 MB. Now Arrow decodes as many columns together as fit in 32 MiB, and all sets but the last go through such a file.

CPU times are of the reader alone, in three alternating runs, in which each frame had the same rows as before. The wide file's were taken with sets of 48 MiB. Memory is a node's, from single runs.

| One row group | CPU s before | After | MB before | After, beside the store |
|---|---|---|---|---|
| 30 million rows, 20 million numbers in a dictionary, zstd | 2.1–2.4 | 3.3–3.6 | 524 | 156–161 |
| 10 million rows, 5 million texts in random order, Snappy | 2.1–2.3 | 5.3–6.0 | 452 | 150–152 |
| A million rows of 100 columns | 2.8–3.0 | 2.6–3.0 | 499 | 148 |
| Ordinary: 5 columns, in 8 groups of a million rows | 0.48–0.70 | 0.68–0.76 | | |

The ordinary file takes neither path. Three more pairs, in the other order, gave 0.61–0.65 before and 0.56–0.62 after, so that is noise. On a node of one slot the first case takes 7 to 11 s,
where it took 2.7 on a quieter host. My first version was 15 MB larger, because Arrow imports pandas when it is given a NumPy array.
Data pages are still held whole. On S3, a dictionary stored in under 1.25 MiB is taken to be small, since to read its header would cost most files a request.

## The pairs of a hot key

Once workers had their [allocator settings](worker-allocators.md) in benchmarks too, `growth.py`'s joins with pairs held up to 254 MB beside the store.
I suspected those settings. But with jemalloc keeping nothing, the executor still held 129 MB, so most of it was live: a join made 32 MiB of pairs at once,
and the aggregate after it made its own copies. Memory is from single runs of "hot pairs, small sides" with 40 columns, on two nodes of one slot and a busy host.
CPU times are of the join and an aggregate alone, in three runs that alternated with 32 MiB, whose range is in brackets.

| Pairs made at once | MB beside the store | CPU s, 4 columns a side | 40 columns a side |
|---|---|---|---|
| 32 MiB | 213 | | |
| The same, and jemalloc keeps nothing | 182 | not measured | not measured |
| **16 MiB** | 156 | 0.38–0.52 (0.42–0.45) | 0.56–0.59 (0.49–0.55) |
| 8 MiB | 158 | 0.50–0.59 (0.43–0.48) | 0.81–0.89 (0.45–0.47) |

Smaller frames saved no more, and wide ones pay for each column in each frame. Only joins through an index with repeated keys changed, which records of
0.2.0 and earlier never use.

## A mode that comes late

The same check found a hot key's `mode` at 198 and 215 MB beside the store, and at 207 with jemalloc keeping nothing. The commonest values so far were held in memory,
and until the part with the true mode came, every value tied with one row. So the peak grew with the key, and depended on where the mode's hash fell. Now each part's
commonest values go to the store, and only those with the highest count are read back. That took 143 MB, and 32 s against 27 and 31, in single runs on a busy host.

## Fresh pages for large frames

A `unique` over frames of a million rows took 47 page faults in 1,000 rows and 720 to 770 ns a row, on nodes of one slot. With a quarter of that it took 1 and 320.
An executor past its limit gives its free pages back every 10 ms, and faults them in again. Single runs on a busy host:

| Change | Faults in 1,000 rows | ns a row |
|---|---|---|
| None | 43.8 | 718 |
| A limit 20 MB higher; 60 MB higher | 28.3; 13.8 | 632; 558 |
| Shuffle frames of 8 MiB | 33.1 | 656 |
| No second combine | 22.6 | 467 |
| **Smaller temporaries, three runs** | 12.8 to 13.6 | 284 to 298, beside 198 to 206 for small frames |

Finding where to cut a frame made four arrays as long as it, and now makes one. `unique` wrapped a lone key in a struct, which took 322 ms for a million rows instead of 114.
Neither changes a block. The other rows would break the memory promise, or make a large shuffle's pieces smaller or more, so the rest had to come from smaller temporaries too.

With no limit, the two allocators kept only a few MB more than the 52 that one slot may have, and each crossing gave back nearly all of them. Small frames take 0 to 0.7 faults.

| Further changes, each on top of the last | Faults in 1,000 rows |
|---|---|
| A range's unfiltered numbers are let go | 10.5 and 12.4 |
| Large pieces with nulls share the frame's memory, and hashes are mixed in place | 4.7 to 7.0 |
| Hashes and running totals in runs of 65,536 rows, and a counting sort | 2.4 to 6.9 |
| **Frames are merged and ordered column by column**, six runs | 1.9 to 4.9 |
| Not kept: jemalloc's `cache_oblivious:false` and `lg_extent_max_active_fit:20`, which would touch every worker | 1.6 to 3.9 |

Finding a key's first and last rows with our own index, in place of Polars' hash sets, gained nothing (2.9 to 5.3). No block changes.

## Medians of many columns

The medians of 100 columns of a million rows took 26 s, and those of 10 took 1.2. A profile showed no quadratic work, but five passes over rows that no longer fit in the stores.
From 64 columns on, each pass also transposed them, which pays only where a frame is cut into many pieces. Rows that all have one key are now left unstacked and are not split by
hash, a pass for partial aggregates is skipped if there are none, and one sort gives both middle values. That takes 7.0 to 7.9 s, and 0.6 to 0.9. The first three changes can move a
float sum's last bits, so they come with version 4 of the record. One executor still does all the work. `data/quantiles.py` uses all of them, but cannot yet be a part of a plan.

Whether the key is alone is now checked during the copy, in place of a pass of its own, and wide frames are converted once and joined before they are cut into columns. In turn with the code before, on a very busy host, that took
6.0 to 7.7 s against 6.8 to 7.3. Later it took 5.4 to 5.9 s, or 10.7 to 11.5 times as long as 10 columns. The work is linear, and only the wide rows go to disk, so that ratio cannot fall much below ten
while one executor does it all. Selecting in place of sorting would save a fifth, but might choose the other of two zeros.
