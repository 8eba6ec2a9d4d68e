# Scattering all rows before training

## The problem

The epoch plan mixes runs of neighbouring rows, 32 in a buffer. That is enough if neighbours are unrelated. For input that is sorted by a label, 0.7.0 sampled each block, and took more runs
where a column looked sorted. A column of many labels looks like an id, so ten steps saw 227 of 4,000 labels, with no error. No test of values can tell the two apart.

## Options

| Option | Result |
|---|---|
| A better test for labels | It is a guess that decides a result, and rows that `explode` repeats have no label at all |
| `sort` by a hash of the row's number | Mixes fully. It stores the input, samples it, shuffles and sorts: 45% more CPU time for the nightly job's preprocessing |
| Mix each block, and let each buffer take rows from every block | No further copy, but the ranges grow with blocks times buffers. Not built |
| One shuffle to random buckets, and a counting deal in each | Chosen |

A map draws each row's bucket from the seed, its task and the frame's number, so no column is added and nothing depends on placement. A bucket's rows arrive in the input's order.
Its reader deals them into 65,536 random piles, [2¹⁸ rows at a time](bugs/scatter-of-narrow-rows.md), and then encodes them. The record's choice `scatter seed` says that a run is scattered, so one of 0.7.0 keeps its plan.

## Figures

`python -m benchmarks.training.scattering --gb 1 --nodes 2 --slots 1 --memory 1GB` makes the nightly job's rows in alternating runs. The host's load was about four times its cores.

| CPU seconds | First | Second | Third |
|---|---|---|---|
| `"blocks"` | 9.5 | 8.0 | 9.3 |
| `True` | 10.7 | 9.1 | 9.4 |

That is 9% more in all, and 13% in the worst pair. The sizes `host` and `tight` have not been timed. For those, give that script `--size`, or compare `benchmarks.jobs.nightly` with and without `--scatter`.

## What failed

- **A first pass of 32 buckets after a function.** Its rows may be any size, so the buckets were too large and a second pass followed: 655 MB of rows spilled 1,329 MB.
- **A bucket for each partition, whenever the estimate might be low.** The nightly job then wrote 12,000 small parcels, and took 19% and 27% more CPU time in two pairs of runs.
- **Buckets of 8 MB after a function.** With two waiting ranks, two executors took a node of two slots past its memory bound.

So rows that come straight from a function or `explode` get a bucket for each partition, up to 256, and others get as few as their estimate allows.

## The stored copy

A map's object has all buckets, so it can go only when every bucket is read. The blocks that the maps read are freed as they go, and earlier shuffles become the first to be dropped.
One epoch of 1,032 MB through stores of 96 MB spilled 1,078 to 1,095 MB, which is one copy. For several epochs the encoded rows are kept too if the stores and disks have room, which is a second copy at the peak.
If they have none, each epoch encodes them again. The parcels stay either way, or one lost machine would have the whole input read again. A scatter in two passes needs room for both.
