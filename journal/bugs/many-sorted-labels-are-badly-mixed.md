# Thousands of sorted labels are badly mixed

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** Softmax regression on 4,096 sorted labels ended its first epoch with two to five times the loss of shuffled input.

**Cause.** A rank's buffer is 32 ranges of consecutive rows, and [labels are noticed](../sorted-labels.md) only if a block has at most 64.

**Fix.** None stands. Each remedy that the epoch plan has was forced on, in a copy of `benchmarks.training.shuffle_window`: 262,144 rows in 32 blocks, 64 features, 4 ranks, a rate of 2, and one seed. Each cell is the loss after the first and the second epoch.

| Plan | Rows of 512 bytes | Rows of 64 bytes |
|---|---|---|
| Shuffled beforehand | 1.96, 1.78 | 1.97, 1.79 |
| Today's | 9.69, 7.53 | 4.55, 3.34 |
| 512 ranges a buffer | 4.52, 2.09 | 4.54, 2.31 |
| One window | 7.39, 5.49 | 4.35, 3.27 |
| Both, as for fewer labels | 2.32, 2.03 | 2.63, 2.24 |
| One window, and 4,096 ranges | 1.89, 1.74 | 1.94, 1.78 |

Only the last closes the gap. It holds all rows before the first step, and reads them 512 bytes at a time. And nothing in a block tells such a label from the id of a user or a trip, so every log that is grouped by one would stop streaming, and might no longer fit the stores.

Two fixes were then built as prototypes, and run on two nodes with stores of 64 MB. One notices a column whose neighbouring rows are equal, however many values it has. The other is a true shuffle: the batch engine sorts all rows by a hash of their index. The trip log has 1.3 GB, and 20 rows for each trip's id. Each cell is one run on a busy host.

| Plan | Of 4,096 labels, in the epoch's last eighth | Trip log: first step | Its epoch | Its peak on disk |
|---|---|---|---|---|
| Today's | 512 | 0.3 s | 3.4 s | 9 MB |
| Noticed, with 512 ranges | 3,080 | 1.8 s | 12.9 s | 1,141 MB |
| Noticed, with 4,096 ranges | 4,096 | 3.2 s | 74.8 s | 1,143 MB |
| A true shuffle | 4,095 | 6.2 s | 11.0 s | 3,166 MB |

Each mixes the labels, and each sends the whole trip log through the disks. That is the main job, whose rows must reach the gang in memory, and it would now fail where the disks are small. So none was kept. The true shuffle is the best of them, and a user gets it with a `sort` by a hash. A fix only for datasets that fit the stores was not built.

**Test.** `tests/training/loader/test_plan.py`: `test_thousands_of_sorted_labels_are_mixed`, an expected failure.
