# Copying only the rows that a gang reads next

## The problem

[At 40 TB](where-the-time-goes.md), a restart took 3 s, and the gang then waited 17 s for lost rows. They need five tasks in a row: scan, merge, split, pair and encode.
Second copies of all 6 TB would have begun after nine hours without a loss, and only with room for them. [Reading ahead](seconds-ahead.md) does not help, since that lead ends with the members.

## Options

| Option | Verdict |
|---|---|
| Stream the stages into each other | Not built. A split needs each of its maps whole, and a reducer each of its splits |
| Cut each lost task in parts | Not built. Their medians are 1 to 2.4 s, and the wait is for each stage's slowest |
| [Reserves](stashes.md#reserves) | They take out two of the five, and would need a record for each pair of a split and a merged map |
| **Take the repair off the gang's path** | Chosen |

The gang's demand already has all lost rows made again at once, the soonest first. So it waits only for those that it reads within one repair's time, and only those need a copy.
That is the window being read, the next, and as many partitions again as the gang passed in four times the chain of usual task times. Those that it has passed stay for as long, since a restart goes back to them. The window just behind the readers [is always included](bugs/the-window-being-trained-on-had-no-copy.md).
At 40 TB that would be about 220 GB of the 6 TB. It is capped at a quarter of the stores.

It begins only if the chain takes 4 s or more. Every row then crosses the network once more in each epoch, until all are copied. So a run without losses does it only if machines without members can take the copies.

## Measured

`benchmarks/faults/slow_repair.py` kills a member's node, whose rows need three stages of 2 s. At loads of 18 to 35, the gang stood still for 6.4 s in each of three runs without the copies.
With them it stood for 0.3 to 0.4 s in eleven runs of twelve, and for 6.4 s in the other. That one was not traced. The loss comes 7.5 s after the first step, so its copies may not have been made yet.

It has not run on real machines, and what it costs a step there is not known. A program's successor knows no task times, so it begins only once it has made rows itself.
