# The shuffle window: mixing against memory and network

## The problem

Logs arrive sorted by time, and some datasets by label. A full shuffle of 6 TB for each epoch is out of the
question, and the first epoch has to start before most rows exist. So an epoch takes the partitions in
*windows*, and a member holds one *hand* of a window at a time: 2 MB, in 32 runs of consecutive rows, which it
shuffles row by row. The questions were which partitions share a window, how many, and how many runs a hand has.

## Mixing

`python -m benchmarks.training.shuffle_window mixing` trains softmax regression on the real plan: 1 M sorted rows in 256
partitions that count as 4 MB each, 4 ranks, 5 seeds. Each cell is the loss above that of input shuffled
beforehand, after the first and the second epoch. A window is what the cluster's stores must hold at once.

| Order of partitions, and width | Window, MB | Ranges read | Sorted by time | 10 labels | 100 labels |
|---|---|---|---|---|---|
| As in the dataset, 8 | 32 | 16,632 | 20%, 20% | 281%, 275% | 75%, 73% |
| Random, 8 | 32 | 16,632 | 2.3%, 2.5% | 34%, 35% | 35%, 34% |
| Random, 16 | 64 | 16,640 | 2.0%, 1.4% | 25%, 18% | 35%, 31% |
| Random, 64 | 256 | 16,640 | 0.5%, 0.3% | 3.3%, 1.8% | 21%, 19% |
| Spread, 4 | 16 | 16,628 | 1.6%, 2.6% | 20%, 18% | 26%, 27% |
| Spread, 8 | 32 | 16,632 | 0.8%, 0.9% | 20%, 18% | 24%, 25% |
| Spread, 16 | 64 | 16,640 | 0.2%, 0.2% | 6.9%, 2.4% | 26%, 23% |
| Spread, 32 | 128 | 16,640 | 0.0%, 0.0% | 0.8%, 0.8% | 20%, 20% |
| Spread, 64 | 256 | 16,640 | 0.0%, 0.0% | 0.1%, 0.1% | 11%, 11% |
| Spread, 256 | 1,024 | 16,640 | 0.0%, 0.0% | 0.0%, 0.0% | 0.1%, 0.2% |
| The same, 1 run a hand | 1,024 | 768 | 1.6%, 1.4% | 18%, 14% | 20%, 20% |
| The same, 8 runs | 1,024 | 4,352 | 0.0%, 0.0% | 0.3%, 0.2% | 1.6%, 1.7% |
| The same, 128 runs | 1,024 | 65,792 | 0.0%, 0.0% | 0.0%, 0.0% | 0.0%, 0.0% |
| **Default** | 52, then 1,024 | 16,895 | 0.5%, 0.0% | 3.4%, 0.0% | 26%, 0.2% |
| Default, if the rows take 128 MB | 55 | 2,432 | 0.0%, 0.0% | 0.1%, 0.0% | 2.9%, 1.3% |

*Spread* gives each window one partition from each stretch of the dataset. It mixes about as well as a random
order that is two to four times as wide, and costs nothing, so it won outright.

## What a hand costs

`python -m benchmarks.training.shuffle_window reading`: 4 members on 4 nodes, rows of 76 bytes, so nearly all cross a
socket. Three runs on a 32-core VM whose host was busy.

| Hand, MB | Runs | Nodes' CPU, s a GB | Flat out, MB/s a rank |
|---|---|---|---|
| 2 | 1 | 1.01, 1.04, 1.37 | 749, 871, 461 |
| 2 | 8 | 1.27, 1.27, 1.68 | 765, 859, 493 |
| **2** | **32** | 1.44, 1.41, 1.64 | 805, 731, 535 |
| 2 | 128 | 1.82, 1.88, 2.17 | 465, 567, 454 |
| 0.5 | 32 | 3.93, 3.92, 4.56 | 312, 306, 366 |
| 1 | 32 | 2.18, 2.35, 2.21 | 526, 536, 643 |
| 4 | 32 | 1.00, 1.09, 0.97 | 969, 665, 776 |
| 8 | 32 | 0.79, 0.84, 0.76 | 1,240, 572, 764 |

The bytes on the network are the same for every design: each row crosses once an epoch. Only the number of
ranges changes.

## The choice

- **Width differs between epochs.** The first design (`dafac37`) had one width, 64, for all. It left 100 sorted
  labels 11% worse for good. The wrong guess was that width always costs memory. From the second epoch on the
  rows are all kept anyway, so those windows are 256 wide (`3976791`). That made dealing a window too slow for
  the driver, which is why a window is cut into strips that can be worked out one rank at a time.
- **The first epoch is narrow**: a twentieth of the partitions, from 8 to 256. Rows of ten times the stores then
  pass without spilling, and training starts early. A 40 TB job's 100,000 blocks get the full 256, about 15 GB.
- **32 runs of 64 KB.** Eight mix nearly as well and 128 mix no better. 32 cost 12% more node CPU than eight.
- **Hands of 2 MB.** Larger ones are cheaper for the nodes, but a member reads four ahead, and a 32 MB store
  must be able to serve one.

## What was still poor

A *single* epoch over a few hundred partitions, sorted by about a hundred labels, ends 26% above the shuffled
loss: a window cannot hold every label. No streaming order can fix that without holding most of the rows. One
more epoch removes it. More sorted labels than 256 would show the same effect in every epoch; that was not measured.

These figures are those of version 1 of the epoch plan. Its default is the benchmark's *labels unseen*.
[Version 2 notices sorted labels](sorted-labels.md), and [lets most rows stay with their ranks](row-traffic.md).
A hand is now called a shuffle buffer, and a run a row range.
