# From a buffer to a batch: tiles, lists and text

## The problem

A member spent 190 to 270 ns on a row, where decompressing and picking need 62. Lists and text became Python objects a buffer at a time, in steps of 14 to 37 ms. Two hundred columns took over 2,200 ns a row.

We had expected the two kernels to be slow. With batches of 2,048 and a pause between steps, a profile had them at 29%, the interpreter at 43% and the kernel at 16%. Its code runs once in a step, from cold caches.

## What changed

All figures are CPU time on a loaded host.

| Change | Gain alone |
|---|---|
| Copy 16 rows at a time, field by field, into columns that are an odd number of cache lines apart, from huge pages | Picking: 18 to 11 ns a row. With 200 columns, 1,660 and 2,700 to 172 |
| A batch that spans buffers is filled in place, and a buffer's requests wait for its second step | Plain rows: 45 to 23 ns. With 200 columns, 1,520 to 350. Compressed numbers' p99 batch: 0.92 to 0.34 ms. Single runs |
| Lists and text are copied flat, a batch at a time | Uncompressed lists: 2,240 to 186 ns. Text: 990 to 159 |
| Each chunk holds its rows' heap, compressed | One read in place of two, which can be paced and made far ahead. It costs the member 45 to 100 ns a row |

A heap with chunks of its own would have needed the records first, and read beyond each range's ends. Chunks are padded to one length, so blocks with very uneven rows stay plain.
The plain bytes, and so the digests and the order of rows, are as before. Only a block whose lists are all null is now stored with their type, in new runs.

## Measured

Four members of 256 read the nightly rows from 284 stores, with pauses for the steps. Each was run once.

| Batch | 0.5.0, ns a row | Now | p99 batch, ms |
|---|---|---|---|
| 2,048 | 193 | 151 | 1.27, now 0.56 |
| 16,384 | 92 | 81 | 3.1, now 3.0 |

`python -m benchmarks.training.row_kinds --offsets --compress` took two turns with 0.5.0, which compresses no lists or text. The last column is one run without `--compress`, on a quieter host.

| ns a row | 0.5.0 | Now | p99 over the median | Now, plain |
|---|---|---|---|---|
| Numbers | 95, 92 | 101, 80 | 3.4, 4.2 | 23 |
| A list of about 20 | 2,013, 1,687 | 215, 227 | 3.1, 3.2 | 138 |
| Two texts | 1,077, 695 | 208, 209 | 2.8, 2.7 | 91 |
| 200 columns | 3,166, 2,413 | 896, 947 | 2.0, 2.1 | 346, against 2,202 |

**Six times is met for lists, and for plain text and wide rows. Compressed, those two gain four and three times,** since decompressing is half of what is left or more. Small batches are still far from the floor.
Plain rows have such cheap steps that a buffer's request makes the p99 3.5 to 10 times the median, though it is at most 2.1 ms.

## Fifty million ids

A `Vocabulary` was a JSON list that every use parsed, and each executor hashed the whole table for each frame. Its state is still that text, so fingerprints and checkpoints are unchanged, but Polars reads the ids.
Past a million values, the program sorts their hashes once and puts them in the store, where a node's executors search one copy. A join would have shuffled all rows twice to keep their order.

On four slots, 50 million ids took 44 s to fit, 26 s to index and 6 s to code as many rows. A run that tracked the vocabulary took 52 s, and the program's peak was 7.5 GB. We did not try as many texts, or an export.
