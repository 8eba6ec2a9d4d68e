# One epoch over rows that are sorted by label

## The problem

The first epoch's [windows](shuffle-window.md) are a twentieth of the blocks, so that training starts early. With
sorted labels a window lacks some of them, and the model forgets those that the last window lacks. Release 0.2.0 told
users to sort by a hash first, which helps only those who already suspect the order.

Accuracy of softmax regression on 128 features after one epoch, on a real cluster with two ranks. Runs are
deterministic, so each cell is one run.

| Rows, blocks | Labels | Shuffled beforehand | Sorted, 0.2.0 | Wider windows | And more runs a hand |
|---|---|---|---|---|---|
| 2.5 M, 166 | 10 | 0.728 | 0.658 | 0.728 | 0.728 |
| 1 M, 66 | 100 | 0.594 | 0.230 | 0.583 | 0.593 |
| 0.8 M, 53 | 1,000 | 0.519 | 0.226 | 0.434 | 0.516 |

## Options

| Option | Verdict |
|---|---|
| Shuffle all rows before the first epoch | Every job pays an exchange, and none starts before its preprocessing ends. Not built |
| Wide first windows for every job | Rows of ten times the stores would spill, sorted or not. Not built |
| An argument that names the label | The default stays wrong. Not built |
| **Notice sorted labels, and widen only then** | Other input keeps its plan |

The worker that encodes a block samples 256 rows of each column. If they hold at most 64 values, each in one stretch,
the block's note names the middle value and the number of values. A window may end only when each value seen so far is
the middle of six of its partitions, and when the rest of the epoch would fill another as wide. Notes are a function of
the block, so the order still depends on nothing but the input. Dates and times are left out, because narrow windows
already mix gradual drift.

## How wide

`python -m benchmarks.training.shuffle_window labels`: 1 GB in 256 partitions, 4 ranks, 5 seeds. Each cell has the loss above
that of shuffled input after one epoch, and the largest window.

| Partitions for each label | 10 labels | 100 labels |
|---|---|---|
| Labels unseen | 3.4%, 52 MB | 25.9%, 52 MB |
| 1 | 2.6%, 148 MB | 0.3%, 976 MB |
| 3 | 0.2%, 148 MB | 0.0%, 1,024 MB |
| **6** | 0.1%, 440 MB | 0.0%, 1,024 MB |

Three is nearly as good on this task, whose labels are equally common. Six is a margin for uneven ones. A run records
the number, so it can be lowered later.

## The wrong guess: that width was enough

The first version (`2d11f89`) only widened windows. With 1,000 labels the window was the whole dataset, and accuracy was
still 0.434. A hand is 32 runs of consecutive rows, so two ranks saw about 64 labels for 16 steps at a time. The
benchmark above hides this: its 1,000-label task ends 0.8% above the shuffled loss even with labels unseen.

| Most runs a hand | 32 | 128 | 256 | **512** | 1,024 |
|---|---|---|---|---|---|
| Accuracy with 1,000 labels | 0.434 | 0.500 | 0.510 | 0.516 | 0.518 |
| Nodes' CPU, s a GB | 0.95 | 1.17 | | 1.87 | |

The CPU is from one run of `shuffle_window.py reading` on a busy 32-core VM. A hand now has about a run for each label
in its window, from 32 to 512.

## What it costs

- Sampling. Encoding a block of 100,000 rows in three columns took 0.79 ms of CPU in place of 0.46, and one of 5,000
  rows in 200 columns 4.1 ms in place of 1.7 (medians of 15, alternating).
- Sorted input starts later and reads more slowly. Two epochs with no arithmetic over 530 MB and 100 labels, through two
  stores of 64 MB, took 2.9, 3.2 and 4.1 s, against 2.1, 1.8 and 1.7 s for mixed labels, alternating.
- A column that is constant in each file, such as its path, cannot be told from a label, and brings the same cost.

## What is still poor

A block with more than 64 labels looks like one sorted by a user's id. That is common, and should not hold back
training, so it is left alone. With 1,000 labels in two blocks, accuracy is 0.451 against 0.474. Many more than 1,000
labels were not measured.
