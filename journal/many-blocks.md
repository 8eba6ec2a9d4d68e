# The driver with 800,000 blocks

**Problem.** One event loop in the driver serves rows, tasks and checkpoints. The nightly job has about 800,000 blocks from 160,000 files, and
several things on that loop grew with them. `benchmarks/scale/many_blocks.py` makes that many with eight rows each, and times the loop's turns.
With 100,000 blocks, 0.3.0 held the loop for 1.1 s and sent 7.5 MB in each step that saved a checkpoint.

## The record

Each checkpoint sent both holders the whole record. It was cached in pieces of 8,192 neighbouring partitions, but the first epoch makes
partitions in shuffled order, so every piece changed every time.

| Option | Verdict |
|---|---|
| Store the record once, as an artifact that checkpoints refer to | Pruning, third copies and salvage would all have to follow references. Not built |
| The driver notes which holder has which piece | Wrong after a prune, a restart or damage, so it needs a second way for those. Not built |
| **Name every piece in each checkpoint, and let a holder fetch from the driver what it lacks** | A checkpoint is still whole on each holder, which hashes its copy first. No stored format changes |

The record is now a log in the order in which tasks finished, which every release's decoder accepts. A turn of the loop encodes about 1,024 blocks.
Eight such sections make a piece and sixteen pieces a larger one, so a checkpoint names few. A checkpoint of the last epoch sends 65,350 bytes with 8,000 blocks and 66,760 with
800,000. In the first epoch it also sends the unfinished piece, of up to about 8,000 blocks. My first sections had 8,192 blocks, and held the loop for up to 0.13 s.

Holders still hash the whole record for each checkpoint. That is [deliberate](checkpoint-store.md), and off the driver.

## The loop

A thread that sampled the loop's stack found these, on a host whose load was 30 to 60 on 32 cores.

| Cause | Longest hold | Now |
|---|---|---|
| Forming an epoch's windows | Not measured alone | 512 blocks in a turn. No rows are ordered until the plan has reached the slowest rank |
| Ordering 800,000 partitions | 72 ms | 13 ms, by computing each group's members instead of sorting |
| Assigning a window and locating a rank's ranges | 2.3 s with 200,000 blocks | In a thread, from a note of where the window's partitions were |
| Full garbage collections | 0.24 s with 200,000 blocks | A plan of 1,000 partitions or more freezes the heap until the call ends. The scheduler keeps no tuple for each output |
| Cutting the last stage into tasks | 4.2 s | In a thread |

I had expected the windows to be the main cost, but assignment was. Slicing it like the plan would have turned NumPy code into generators, and a
real window has about a million chunks, whose sorts cannot be sliced. The thread must not look up places itself: a block that is made again
may be compressed otherwise, and a new source with the old chunking would give wrong bytes. Freezing postpones the collection of cycles that were garbage when training began.

`len(epoch.batches(n))` demanded one group of 256 partitions at a time. It now demands the next 8,192 that were never made, and renews that after each quarter.
Later epochs get the count at once.

## Results

The longest turn in each of three epochs, in seconds, from the first step on. In brackets is the longest if only the time in which the driver ran is counted.
The host had 32 cores and a load of 60 to 90, and each row is one run. Workers ask for rows ahead, so a hold is not yet a stall.

| 800,000 blocks, 160,000 files | Epoch 1 | 2 | 3 | A checkpoint's bytes |
|---|---|---|---|---|
| 0.3.0, from 1,024 tasks (`--shuffled`) | 21 (12.8) | 0.14 (0.09) | 0.16 (0.16) | 58,330,000 |
| Now, begun at the same time | 0.28 (0.06) | 0.23 (0.12) | 0.13 (0.11) | 66,760 |
| Now, an earlier run | 0.16 (0.10) | 0.08 (0.08) | 0.05 (0.04) | |
| Now, with a task for each block | 0.28 (0.05) | 0.07 (0.07) | 0.10 (0.10) | |

With blocks this small a window is a whole epoch, so the next epoch's assignment falls in the one before. The aim was 0.1 s. It is about met in the driver's own time, and
no run on an idle host has shown it by the clock. Two runs have no bytes because the benchmark then kept its timings in a list, which each checkpoint carried.

Since [ranges are cut in NumPy](locating.md), and plans read rows and sizes without making each block's name, the loop's thread has less to compete with for the interpreter. Planning an epoch takes it 0.2 s in all, where it took
1.2. The other thread gives a window's first answer in 1.5 s and not 3.9. With a load of 35 to 50, the longest turns were 0.06, 0.05 and 0.06 s in one run, and 0.04, 0.03 and 0.03 in another. The old code was not run beside them.
The longest steps of the second run's later epochs were still 0.45 and 0.47 s. We did not trace them; a buffer there has 31,000 ranges. Its first epoch waited up to 43 s for windows to be made.

**Not done.** While a dataset is planned, collections and naming its last stage still hold the loop for up to 0.45 s, and a resume replays its saved blocks in one turn. For training rows that is
before the first step. Validation rows are planned when they are first asked for, so once in a run they can hold up a gang.

## Small stores

Rows that are read once may fill half of the stores. With windows of a third of the stores, half of each next window was made only after the last was released, and
14 to 19 steps took over twelve times the median. The budget now stretches by half if that completes the next window, and two runs had no such step. If two windows
exceed three quarters of the stores, the gang still waits at each, since the alternative is to spill every row.
