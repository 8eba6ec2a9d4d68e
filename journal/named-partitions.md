# Naming partitions, to replace them and to miss them

**The problem.** Adding a day to a table was refused with "Pass overwrite=True", which deleted all other days. The only safe way was to write to `table/day=2`, which took rows of
any day and left no trace in the table. And a partition whose folder had gone was taken for one that its user had dropped. Release 0.7.0 told the two apart by guesses: an inode's digest in the
receipt, an extended attribute on each folder, and folders' times.

## Replacing

| Option | Verdict |
|---|---|
| Replace each partition that a row falls into, as Spark's dynamic mode does | No. One late row erases its day, and a day without rows keeps its old ones |
| A commit for each partition's folder | No. A reader can see half of a backfill |
| The caller names the partitions, and a row outside them is refused | Chosen. It is the usual commit, with fewer old files in its plan, so the plan's format stays |

Values are compared in the column's type, so `7` replaces `day=07` among integers, and `"1"` leaves `day=01` alone among texts. The rows of a function have no type until they are made.
Their old files are chosen by the values' own type, and the write is refused if its new folders would not have been chosen by that.

At first such a write conflicted with any other to the same table. Of three days written at once two failed, and a retention job ended the night's write. Now a call states its partitions in its staging folder, and stops only those that share one.
Before it makes its plan it takes a turn, and lists the other partitions again, so its slips and its receipt's number are those of the table as it then is. The turn only saves work: the commit's own check of rivals and files is unchanged.
The price is that a dead write's files stay while other days are written, and Polars cannot read the bare folder meanwhile. Age is the only sign of death that needs no heartbeat, so they go after 12 hours.

## Missing

A loss should stop only the queries that would have read it, so the reader needs the partition's name, and not a count or a digest.

| Option | Verdict |
|---|---|
| A manifest | No. Polars reads any file in the folder that has bytes |
| One slip in the table's top folder for each innermost partition | No. A write to `day=1` must then void the slips of its cities, outside its own folder and perhaps its rights |
| Each folder has a slip for each partition directly inside it | Chosen. A write replaces just the slips in its folder, and adds one above |

The listing notes the losses, and the planner tests the scan's filter against their names. A write to one partition's folder leaves its slip above before its receipt, so whoever finishes the commit leaves it too.
A paused writer can leave that slip after the partition was dropped. That is a refusal, and never a wrong answer.

Old tables have only counts, so a short one stops every query of the whole table. The first write with `partitions=` turns the count into names, and keeps a slip without a name if it was short.
Two losses stay unseen until then, since the stored names cannot show them: a partition that was written by itself, and one whose place in the count a later partition has taken. 0.7.0's digests on a disk do show the second.
Counting only the first write's own partitions would refuse every sound table in which one was written again.

## A partition's columns

The first idea was to add the keys at the end of a path to whatever is read there. That would silently give a further column to each program that writes `out/day=2` and reads it back, and would change the
fingerprints of half-finished runs. So a folder still reads back with the columns that were written to it. But no writer now stores a key in the file, and files that are read together take a key from their folders if any of them has it.

## Its cost

On a disk, on a busy host, one or two runs each. Replacing one day takes 0.2 s in a table of 10 days, and 0.7 to 1.1 s in one of 2,000. That was 7 to 12 s while each folder's name was parsed by itself.
Naming all 2,000 took 32 to 41 s, against 12 to 21 s for the first write, while each process parsed each named value. Names are now kept as a write spells them, so rows need no parse. A filtered read of that table takes 1.0 to 1.6 s, against 1.0 s in 0.7.0.
