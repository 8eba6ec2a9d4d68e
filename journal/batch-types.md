# A batch's types, and an epoch's tail

The options here were compared by reasoning, not by measurement.

## Types

Release 0.2.0 called Polars' `to_numpy` on each block, and widened a column when blocks disagreed. One null made an
Int64 column float64 from that window on, and ids above 2^53 were rounded in every later batch. Structs with mixed fields
went the same way.

| Option for a null among integers or booleans | Verdict |
|---|---|
| Float64 from the start | Rounds large ids, and changes every integer column, since any may have a null |
| Objects, or masked arrays | The type would depend on the data again, unless all integers came so. `torch.from_numpy` refuses objects, and arithmetic can drop a mask silently |
| A filler such as 0 | An invented value |
| Look for nulls before training | Needs the whole dataset, and training could not start early |
| **Refuse, naming the column and the expression to write** | One type for the run, and no wrong value |

The refusal can come in mid-epoch, and also for a column that the function never reads. Mending the pipeline changes
the data, so that run starts anew. Types that NumPy lacks come as exact Python objects.

## The tail

Ranks differ by at most one row in an epoch, so on some row counts a last batch had one row or none, and batch
normalisation raised.

| Option | Verdict |
|---|---|
| Drop or repeat rows | Breaks the promise that each row is consumed once |
| Add the last rows to the batch before | A batch could exceed `size`, which programs size buffers by |
| Even out all batches | Needs the row count before the first batch |
| **Share the rows of the last two batches, only if the last is too short** | Other epochs keep their batches |

The first epoch's row count is unknown until its last block is made. So the driver tells each rank how many rows are
certain, and the loader holds a batch back until enough are known to follow it. A restart begins reading one batch
early, in case it is inside the tail. A batch size of 2 has no row to spare, and is left as it falls.

## Old runs

Each of these changes a run's bits, so they make version 2 of the epoch plan, and a run of version 1 keeps the old
rules. Version 2 records its sizes, so that tuning a window or a read needs no further version. Runs stopped in mid-epoch
under 0.1.0 and 0.2.0, with sorted labels, a null, dropout and accumulated gradients, resumed with the bits of those
releases' straight runs.
