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

That is 9% more in all, and 13% in the worst pair. It did not hold at 8 GB. These are three alternating runs on a quiet host of 32 cores, at 48555ec5, as `"blocks"` / `True`:

| | `host` | `tight` |
|---|---|---|
| CPU seconds to make the rows, with that script's `--size` | 63.0 / 86.2, 61.4 / 77.0, 61.1 / 76.3 | 65.8 / 87.9, 65.7 / 87.1, 65.1 / 84.7 |
| Seconds to the first step of `benchmarks.jobs.nightly`, without and with `--scatter` | 3.7 / 4.3, 3.5 / 4.1, 3.3 / 4.2 | 3.6 / 5.4, 3.4 / 4.9, 3.5 / 4.7 |
| Seconds for that whole job | 57.8 / 60.0, 50.5 / 47.6, 52.8 / 52.0 | 56.2 / 51.8, 50.1 / 50.2, 54.6 / 48.3 |

So it cost 25 to 37% more CPU time, where the aim was 20%. The planner estimates a `select` by its number of columns, and the job's last one joins 16 into an array. The estimate was a quarter of the rows' size, so the buckets were too large, and a second pass followed. The scatter now counts an array by its items. Other shuffles do not, since that would change their blocks. With 17 million rows on four nodes of two slots, and a load of 140, the pairs then took 79.3 / 85.8, 70.5 / 76.7 and 65.2 / 78.3 s: 8, 9 and 20% more.

Without the second pass (f968d886), a quiet host of 32 cores gave 16, 22 and 12% more CPU time for `host`, and 16, 10 and 18% for `tight`.

## What failed

- **A first pass of 32 buckets after a function.** Its rows may be any size, so the buckets were too large and a second pass followed: 655 MB of rows spilled 1,329 MB.
- **A bucket for each partition, whenever the estimate might be low.** The nightly job then wrote 12,000 small parcels, and took 19% and 27% more CPU time in two pairs of runs.
- **Buckets of 8 MB after a function.** With two waiting ranks, two executors took a node of two slots past its memory bound.

So rows that come straight from a function or `explode` get a bucket for each partition, up to 256, and others get as few as their estimate allows.

## The stored copy

A map's object has all buckets, so it can go only when every bucket is read. The blocks that the maps read are freed as they go, and earlier shuffles become the first to be dropped.
One epoch of 1,032 MB through stores of 96 MB spilled 1,078 to 1,095 MB, which is one copy. For several epochs the encoded rows are kept too if the stores and disks have room, which is a second copy at the peak.
If they have none, each epoch encodes them again. The parcels stay either way, or one lost machine would have the whole input read again. A scatter in two passes needs room for both.
