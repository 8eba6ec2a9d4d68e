# The sum on one host, in stripes

## The problem

`host`'s job is 40,000 steps of about 1.2 ms, and was to become 1.25 times as fast as in 0.5.0. Its 16 ranks on four nodes added 42 KB in five rounds of 21 KB over sockets.

## The design

The neighbouring ranks of a node put their vectors in shared memory and meet at a counter. Each adds one stripe, exchanges it in pairs with the ranks that have that stripe on the other nodes, and
they meet again. That leaves two rounds of 10 KB. The additions are those of the old tree, so no bit changes.

Shared memory [had been kept out](all-reduce.md#the-language) because it needs a second way to sleep and to notice a dead peer. A meeting sleeps on a futex, looks at the ranks' links four times a
second, and compares stamps and flags as frames do. It replaces both the halving inside nodes and the separate route for long vectors on one node, so every sum now takes one route.

## Results

Our 32-core host was too busy to time. So each of 12 shared virtual machines of 8 cores ran the nightly model's loop by itself, with 8 workers of 512 rows on two nodes.
0.5.0 and this code took three turns each, 0.5.0 first. All 72 runs ended with the same sum of weights. These are medians over the runs, in µs.

| | 0.5.0 | Stripes | Pairs of runs that stripes won |
|---|---|---|---|
| The slowest rank's arithmetic | 571 | 569 | 17 of 36 |
| **The sum, from the last rank's call** | **84** | **61** | 32 |
| The update | 30 | 29 | 21 |
| Between steps, on the slowest rank | 66 | 65 | 11 |
| The median step | 778 | 778 | 22 |
| The mean step | 987 | 995 | 19 |

The sum is 1.38 times as fast. By pairs, the median step gained 3% and the mean 1%, which is within the noise: single pairs' ratios ran from 0.4 to 5.5.
The time between steps grew by about 4% by pairs, or 2 µs, which includes [the watch for slow steps](slow-steps.md).

## The roofline, and the miss

The user's own code on the slowest rank is 600 of those 778 µs. So a runtime that cost nothing would be 1.3 times as fast, and **1.25 is out of the exchange's reach.** With 16 ranks stripes save one round more,
which was not measured, and neither was the whole job.

Two things were looked at and left alone:

- **The loop's own Python.** `benchmarks/training/step_overhead.py` counted 52.7 calls and 1,318 bytecodes a step in 0.5.0, and 52.8 and 1,305 with this release's contracts, before the watch for slow steps. So the contracts cost a step nothing.
  `all_reduce`'s layers take 12 to 15 µs, and flattening them could gain under 1%.
- **A snapshot** takes 3.8 ms of CPU against 3.0, in runs whose arithmetic took 777 and 662 µs. No part of it is over a fifth, apart from the walk of the loop's variables. Snapshots are paced to 0.6% of the time, so a cheaper one would come more often and shorten nothing.
