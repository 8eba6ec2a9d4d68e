# The night at its real size

0.5.0 reached no step on 11.45 TB. This entry has the runs on real machines, each with the question that it was to answer.
The logs are hard-linked copies of four files, so they come from the page cache.

## The floors of `share`'s machines

**Question.** What do a machine's link and disk carry, and what do they cost in cores? Which stage of today's job is furthest from those floors when most intermediates are on disk?
One host cannot say: its links are loopback, and its 125 GB of page cache hide the disk. Eight machines of four cores and a head are the smallest cluster with that load.

`floors.py` gave, for each machine: 266 to 283 MB/s each way on the link, for 3.6 to 5.8 core-seconds a GB, since the tunnels use the machines' own cores.
Writing to the disk gave 354 to 428 MB/s, for 2.4 to 2.8 core-seconds a GB. Reading it back gave over 2.6 GB/s, evidently from the host's cache.

Half of `share`, 526 GB, then ran once on e497fa07, with `materialize()`. The whole would not fit on the disks. It was exact.

| Stage | Seconds | Idle | The kernel's share | The node process, of a core | Stores and disks at its end, GB |
|---|---|---|---|---|---|
| Scan | 46 | 11% | 18% | 2% | 33 |
| Second pass | 22 | 18% | 36% | 42% | 65 |
| Pairing stops | 24 | 28% | 20% | 65% | 84 |
| The history, in two passes | 13 | 25% | 14% | 24% | 89 |
| Joins and features | 29 | 10% | 28% | 25% | 150, and 157 with the blocks |

That is 8.1 core-seconds for a GB of logs, and a peak of 1.9 times the plain rows. On these machines a byte that is sent or spilled costs more CPU than one that is parsed.

## `fleet` before any speed work

**Question.** Does [the work on load](load-is-not-failure.md) end the collapse on 300 machines, and which stages and processes set the pace there? The answer decides what is redesigned.
200 logical nodes with 32 MB stores ran 21 GB exactly on one overloaded host, with no death and nothing redone. But one host can show neither 11 TB's task counts nor 90,000 links.

It ran once, on e497fa07, with 12 GB stores on the large machines and 3 GB on the small ones. We stopped it after 777 steps, so its rows were not checked.
**No node was declared dead and nothing was made twice, so the collapse is gone. But the first step came after 399 s,** where the target is 150.

| Seconds | Stage | What we saw |
|---|---|---|
| 0 to 54 | Listing and the scan | 11% idle. The driver used 0.45 of a core |
| 54 to 127 | The second pass | 47 MB/s on the mean link, with 37% of the cores in the kernel. For 17 s before and after it, the driver planned and the machines stood idle |
| 127 to 350 | Pairing stops | Nearly every byte crossed the network a second time, although reducers were meant to stay by their bucket. Some node processes used a whole core, and the machines were half idle |
| 350 to 399 | The history | Its maps read most segments from other nodes, and shuffled 65 GB of partial sums for a result of 12 MB |
| From 399 | The first epoch | 400,384 tasks for the rows, at 700 a second, with the driver at 0.8 of a core. A step took 100 ms, of which a member's own work was 34 |

We had expected `share`'s 8 core-seconds a GB to hold, which would have met the target. It was 28. The scan's cost held, and every stage that reads from other nodes did not.

## `share`, and whether maps must be merged

**Questions.** Does the whole of `share` now fit on its disks, and what do losses cost there? And can a node serve `full`'s 1.4 million spilled pieces of 6 KB from a real disk, or must its maps be merged first?
Three clusters of eight machines ran side by side, one for the first question and one for each design.

[The shuffle's entry](shuffle-by-bucket.md) has the comparison. On 099d238f, with `materialize()`, `share` had all rows after 286 s, and its peak was 171 GB, or 1.03 times the plain rows.

We then destroyed a machine with members at step 2,796. **Training stood still for 50 s, and then thrashed.** The seven disks filled, and dropped outputs of the scan as spare, although the recovery needed them.
After 150 s, 6,544 of the 8,144 scans had been made again, for 18 tasks of rows. We stopped the run. Neither the freeing nor the dropping had shown this alone.

## `fleet` with the new shuffle, and `share` with a loss

**Questions.** Does `fleet` now run from raw logs to a saved checkpoint, with an exact epoch, and what does a destroyed machine cost there? Is `share`'s thrashing gone?
The simulator says that a fifth of `fleet`'s bytes still cross the network twice, but it cannot say what that costs.

Both ran once, side by side, on 0c268f73, which has [the shuffle by bucket](shuffle-by-bucket.md), [the freeing](room.md) and [the larger tasks after it](after-the-shuffle.md). It lacks zones and the default second copies.
**Both ended with a saved checkpoint and an exact epoch.** [The table below](#those-runs-figures) has the figures. Neither had a clean run to compare its bits with.

| `fleet`'s stage | Before, s | Now, s | What is left |
|---|---|---|---|
| Listing and the scan, now with merging | 54 | 57 | A tenth idle, and a fifth in the kernel |
| Splitting and pairing stops | 296 | 74 | **45% of the cores are in the kernel,** also when the links carry only 20 MB/s |
| The history | 40 | 21 | Half idle |
| To the first step | 9 | 9 | |
| All | 399 | 161 | The target is 150 |

We did not run the three changes apart at this size, so the table says only which stage gained. It makes 11.1 core-seconds for a GB. At that rate `full` would reach its first step after 334 s, where the target is 300.

What the run showed, in the order in which we would take it:

1. **The kernel's share while splitting.** On one large machine, `allocators.keep_within`, its reading of `/proc` and the file watcher that this wakes were over a quarter of the samples. Executors give pages back and touch them again. One local run with `MALLOC_ARENA_MAX=1` had a fifth of the join's page faults.
2. **The gang lay on 109 machines,** where 32 would hold it, and ranks were moved 96 times. A step of 524,288 rows took 21.4 ms, nearly nine tenths of it in the sum. We did not time bare sockets beside it.
3. **A lost machine's rows stopped training for about 25 s,** with the machines over three quarters idle: 742 tasks ran in four stages, one after another. We meant that machine to hold members too, but they had just been moved off it. So we destroyed a second, with members. The gang stepped again about 10 s later and was past its old step after about 20 s. It then restarted once more to leave a slow machine, which cost 8 s.
4. **The peak was 1.28 times the plain rows,** against a target of 1.2. It was 1.23 when the last rows were made, and grew during the epoch, probably by the rows that members' nodes keep.
5. The driver used 0.3 to 0.7 of a core in preprocessing, and up to a whole one as the rows began.

`share` read 124 GB again for a machine whose share is 134, where it had thrashed before. Its rows took 273 s, against 2 × 133 for half the size before the redesign: it now fits, and is no faster.

## Why is a GB twice as dear on the machines?

With executors that reuse their pages, preprocessing costs 4.3 core-seconds a GB on one host, and `share` cost 8. Six machines of 4 cores with a kernel profile can say where the rest goes. The same run tries the three controllers that `full` needs.

They reached the first step on 420 GB after 109 s, which is 6.2 core-seconds a GB. The kernel had 15 to 21% of the time, and a fifth of it was idle in the split.

## A rehearsal of `full`

The machines for `full` can be had once, for 24 minutes. So its build and options run first on a thirtieth of them, with four fifths of the logs for each core. Is the epoch exact after a loss, and does it take under 11 minutes?

On 9f8eb7b8, with 1.07 TB on nine machines and 44 cores, the first step came after 116 s, which is 4.8 core-seconds a GB. Eight workers took 82 ms for a step of 65,536 rows each.
We destroyed the machine that had all of them. The longest 32 steps took 6.3 s, 194 GB were read again for a share of 195, and the epoch was exact.

## `full`

Only 300 machines can say whether 40 TB reach their first step in 5 minutes, fit in their stores and disks, and give an exact epoch when a machine with members and rows is destroyed.
`fleet` was not run again first, though it had missed two targets: both runs could not be had, and the rehearsal had halved the cost of a GB.

It ran once, on 58b0f29f, with `map_reduce` and 65,536 rows for each worker. [The table below](#those-runs-figures) has the figures.
**It made all rows, trained, saved checkpoints and came back from a destroyed machine. We stopped it at 6% of the epoch, so the epoch was never checked.**
A step took 230 ms where the rehearsal had promised about 120. The epoch needed 17 more minutes, and the machines could be had for 10.

| Seconds | Stage | What was seen |
|---|---|---|
| 0 to 18 | Listing 152,192 files, and planning | Idle |
| 18 to 108 | The scan | 71% user, 20% kernel, 8% idle. It read 450 GB of logs a second |
| 108 to 122 | Between stages | Mostly idle, while every machine dials every other |
| 122 to 252 | Splitting and pairing stops | 25% kernel and 30% idle. Half idle from 185 to 215 s |
| 252 to 270 | That stage's last tasks | Idle |
| 270 to 304 | The history | Half of it is its last five tasks and the merges |
| 304 to 316 | To the first step | **316 s, against a target of 300** |

That is 10.4 core-seconds a GB, over twice the rehearsal's. Our estimate from it, 200 to 230 s, was wrong: the scan scaled, but the shuffle and the stages' ends did not.

What only this size showed:

1. **A healthy node was shunned, and 96 GB were read again with no fault.** Its readers failed during the first dials.
2. **Checkpoints were rare.** The first came 47 s after the first step, and was of step 1.
3. **The gang restarted itself three times in three minutes,** to leave nodes that were 1.35 to 1.5 times slower than the rest. The first time cost 156 steps and 25 s, and none made the step shorter.
4. **A rank's own work took twice as long as in the rehearsal,** 137 ms against 70, and 175 to 200 on the slowest machine. We guess that so many virtual machines share their hosts' cores.

After the machine's destruction the gang stepped again in about 14 s, at its old pace. But it had 125 steps to repeat, because of the second point.

## Those runs' figures

Each size ran once, as a submitted job. **`full` was stopped at 6% of its first epoch, so its rows were not checked.** The other two had each row once in their epoch.

| | `full --pieces --batch 65536` | `fleet` | `share --materialize` |
|---|---|---|---|
| Commit | 58b0f29f | 0c268f73 | 0c268f73 |
| Logs | 40 TB | 11.45 TB | 1.07 TB |
| Machines, and their stores | 3 controllers, 32 of 8 cores (16 GB), 265 of 4 (8 GB) | 32 of 8 cores (12 GB), 267 of 2 (3 GB) | 8 of 4 cores (4 GB) |
| Workers | 256 | 256 | 16 |
| **First step** | **316 s** | 161 s | 277 s |
| Peak of stores and disks, over the uncompressed rows | 1.06 | 1.28 | 1.03 |
| Live nodes declared dead | None | None | None |
| Input read again before any fault | 96 GB | None | None |
| Machines destroyed in the epoch | One | Two | One |
| What a loss cost | About 14 s, and 125 repeated steps | 32 steps took 27 s | 32 steps took 36 s |
| Input read again, over the lost share | About 0.9 | 0.8 | 0.9 |

After its epoch, `fleet` took 5,000 steps of 524,288 rows, at 21.4 ms each.

## `full`, whole

**Question.** Is an epoch of 40 TB exact when a machine with members and rows is destroyed in it, and then the program's? No epoch of that size has been checked, and a stored call has never gone on beside 300 nodes' rows.
A rehearsal on a thirtieth of the machines, with the same logs for each core and from a cold disk, first asks whether the disks hold a whole epoch and whether both losses are cheap.

The first rehearsal never ended: [a successor on another host kept no rows](bugs/a-successor-on-another-host-kept-no-rows.md). The second, with that mended, was exact after both losses.
Pieces of 2,048 rows took 80 ms a step there, and pieces of 1,024 had taken 125.

`full` then ran once, on ded6a9fa, for 889 core-hours with the machines' start. **Its epoch was exact: 80,865,430,944 rows with the reference's fingerprint, and both sums within 2e-8.** A machine with four members and rows was destroyed at step 1,131.
We summed the ranks' audits from the first checkpoint after the epoch, since the run had to stop at 900 core-hours. So **the program's machine was not destroyed, only 184 of the 5,000 small steps ran,** and the ranks' weights and the loss's limit were not checked by the script. The loss stood at 0.014.
We had kept the program's loss for the end of the epoch, and the stall below took its time. [The table of phases](where-the-time-goes.md#the-whole-epoch) says where the time went.

**A last question, for the rehearsal's machines.** Does a clean run have the bits of the one that lost both machines? Only hosts with their own copies of the input take that path.
It does: both ended with the weights d4de3958ae555071, on different machines. We had ended a first clean run by mistake before its result.
The clean one took 904 s, against 593 with two losses an hour before, so single times on these machines say little.
