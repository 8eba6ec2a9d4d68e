# Where the night's time goes

**Question.** At 40 TB on 300 machines, how far is each phase from what the hardware allows, and is the loss work, tails or waiting? One host has neither 90,000 links nor machines that differ, and no smaller cluster has shown the shuffle's cost at this size.
The earlier run of `full` had only batches of 65,536 rows, so the night's own step has never been timed beside 6 TB of rows. The run stops after 8,000 such steps, and a machine with members is destroyed among them.

## The run

Commit 48555ec5, once. 40.6 TB in hard-linked copies, from the page cache, on 300 shared virtual machines with none left out: 32 of 8 cores, 265 of 4, and three for the controllers and the program.
The loop is the plain one, on 256 workers with 524,288 rows a step. **It ran 8,000 of the night's 3.1 million steps, so its rows were not checked.** The ranks ended with equal weights.

```sh
python -m benchmarks.machines.run full DATA --listen HOST --batch 2048 --epochs 0 --then 8000 --trace FOLDER
python -m benchmarks.machines.account FOLDER
```

| | Took | The limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| To the first step | 316 s | 137 s | 2.3 | The workers' own 165,000 core-seconds spread evenly, and 2.3 TB sent once at the tunnels' 7 core-seconds a GB. That takes our parsing as given: Polars needs 167 s for all rows on these cores. The links alone need 59 s |
| A step | 22.8 ms | 4.2 ms | 5.4 | 2.25 ms of arithmetic, the median round trip of 1.3 ms, and 42 KB each way at 130 MB/s |
| The same, over bare sockets | | 17.0 and 18.4 ms | 1.3 | With pieces, on the best 16 of the 32 large machines, a minute later. On all 32 they took 26 and 29 ms with pieces, and 34 and 37 as a plain loop |
| A lost machine, until past its last step | 35 s | About 6 s | 6 | 2 s to declare it dead, 1 s to start, and one task's time for each of two stages |
| **The night, extrapolated** | **20 h** | **3.7 h** | **5.4** | 3.1 million such steps |

## The table

Times are seconds from the program's start. A machine has finished when its last task of the phase has. Shares are of all cores, from the phase's start to the 90%.
*Sending* is the node's process, the kernel's and the tunnel's work outside the workers. No phase waited for a disk: that share was under 0.5% in each.

| Phase | Start | Half | 90% | Last | Tail | A task: median, p99 | Computing | Sending and storing | Stolen | Waiting | For what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| List and plan | 0 | | | 17 | | | 0% | 1% | 1% | 99% | The program, on one core | |
| Scan | 17 | 107 | 107 | 109 | 2 | 1.1 s, 3.4 s | 69% | 2% | 3% | 27% | The program: 10 s to start the executors, and from 92 s on, when its check of what was read filled its core | Machines 1.3 times slower |
| Merge the maps | 27 | 108 | 110 | 120 | 11 | 1.2 s, 3.3 s | 75% | 2% | 3% | 20% | The same | Six tasks of 9 to 14 s, while two of the three busiest senders had 1.3 and 1.9 s stolen for each of work |
| Split the buckets | 123 | 221 | 232 | 241 | 9 | 2.4 s, 7.8 s | 44% | 25% | 6% | 25% | Other machines' parcels. Every slot had a task | Waiting for others: their own pace was 1.02 of the median's |
| Pair the stops | 137 | 245 | 253 | 268 | 14 | 1.8 s, 9.8 s | 40% | 21% | 5% | 33% | Parcels, and for 9 points of it no task | Waiting for others. Tasks took 30 s while one machine, with 2.5 s stolen for each of work, sent 86 MB/s |
| The history | 269 | 289 | 291 | 298 | 6 | 0.5 s, 3.9 s | 44% | 6% | 5% | 45% | 27 points with no task, as the program queued 34,000. The rest for blocks | Waiting for others. Tasks took 12 s while one such machine sent 188 MB/s |
| Merge it, in five stages | 299 | 301 | 301 | 306 | 5 | 0.8 s, 2.1 s | 31% | 9% | 4% | 55% | The stage before | Too few tasks |
| The first rows, and the gang's start | 307 | | | 316 | | 1.9 s, 5.1 s | | | | | | |
| **A step, in ms** | 0 | 2.8 | 3.7 | 10.0 | **6.3** | **18.7, 82** | 13% | 43% | | 44% | The last rank | **Stolen time.** Five machines of 35 were last in 45% of the steps |

The step's row is over 6,022 steps of all 256 ranks. Its shares are of the whole step. Its *sending* is not measured as such: it is the 9.8 ms that even the last rank waits for the sum. The last rows are made as the gang needs them, so that phase has no end in this run. The 1,060 cores outside the gang were idle.

## What it says

1. **Steps are 99.6% of the night, and they wait for machines whose hosts steal their time.** A machine's mean turn follows its stolen time, with a correlation of 0.79. Its stolen time during preprocessing predicts little (0.38), since spells last 10 to 60 s.
   A robbed machine is late twice, with its arithmetic and with its messages: in every 500 steps the shortest wait for the sum was within 2 ms of the last rank's turn. Calm spells had steps of 14 ms, and bad ones 31.
2. **The gang could not leave them.** After the restart its teams had 8 ranks, and a team moves only whole. So nine times it said that "the other nodes have too few free slots", beside 260 idle machines of 4 cores, most of them calm.
3. **The program uses half a core during steady steps,** mostly to tell ranks where rows are and to decode their messages. At the night's 8.4 ms that would be more than its one core.
4. **The loss cost 35 s, where the restart itself took 3.** The gang then waited 17 s for rows that were made again in five stages, one after another, with nine tenths of the cores idle. Its last checkpoint was 460 steps old, and the next came 33 s after the restart.
5. **Preprocessing waits for 45% of its core time.** The program alone has about 40 s of it. Tails have about 50 s, and they are not slow workers, so running their tasks again elsewhere cannot help. They are readers of one robbed machine, which took as many bytes to hold as any other.

The earlier guess that a rank's own work doubles on so many machines was wrong at this batch: the mean rank's arithmetic took 2.25 ms.

## The whole epoch

Commit ded6a9fa, once, [to the end of a checked epoch](forty-terabytes.md#full-whole). The machines were as above, but with two for the program, and far more robbed. The page cache was emptied first, so the listing was cold.
The gang had 256 workers of 2 slots, with 65,536 rows each in a step.

| | Took | The limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| To the first step | 483 s | 137 s | 3.5 | As above |
| The epoch's 4,820 steps | 1,553 s | 174 s | 8.9 | 1.1 µs of arithmetic a row on 512 cores |
| A step of 524,288 rows, over 160 of them | 60 ms | 4.2 ms | 14 | As above. The gang kept its 512 slots on over 110 machines, which suits only large batches |
| A lost machine | 39 s, and 166 s later on | About 6 s | 34 | As above |

Times are seconds from the job's submission. The disks' share was under 0.5% in each phase.

| Phase | Start | Half | 90% | Last | Tail | A task: median, p99 | Computing | Sending and storing | Stolen | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start, list and plan | 0 | | | 42 | | | 0% | 1% | 1% | 98% | One process. The step lists 152,192 files, and its stored call lists them again |
| Scan | 42 | 137 | 137 | 138 | 1 | 1.2 s, 4.9 s | 75% | 2% | 5% | 19% | Machines 1.1 times slower |
| Merge the maps | 51 | 138 | 140 | 144 | 4 | 1.2 s, 3.7 s | 79% | 2% | 5% | 14% | Machines 1.5 times slower |
| Split the buckets | 148 | 319 | 322 | 333 | 11 | 3.1 s, **35 s** | 31% | 19% | 12% | 38% | Waiting for others' parcels: their own pace was 0.9 of the median's |
| Pair the stops | 163 | 345 | 351 | 367 | 16 | 2.3 s, 11 s | 31% | 17% | 12% | 40% | Machines 1.2 times slower, and then a few readers of slow links |
| The history | 378 | 410 | 419 | 428 | 10 | 0.7 s, 7.3 s | 35% | 5% | 7% | 52% | A link of 146 Mbit/s against 1,794. Its node was shunned, and 100 GB were read again |
| Merge it | 429 | | | 458 | | 1.2 s, 3.8 s | 28% at first | 9% | 9% | 55 to 94% | Machines over twice as slow, and too few tasks |
| The rows, beside the first 780 steps | 459 | 677 | 681 | 688 | 7 | 3.7 s, 10 s | 36% | 15% | 9% | 40% | Machines 1.2 times slower |

The steps have no such row, since ranks hand in their times at the run's end. `drumline report` gave, up to step 4,470: 30% own work, 52% in the exchange, and 13% waiting for rows. A mean rank worked for 90 ms of a usual step's 200 to 300.

### What stands in the way

1. **The step waits for the most robbed of over 110 machines.** Slow ones had turns of 300 to 480 ms against 110. The gang made 293 moves and used 252 machines in turn, and the step got no shorter. The rehearsal's six machines took 80 ms. We had chosen 2 slots to halve the arithmetic, and that was a wrong guess: the wider gang was slower than the earlier run's 230 ms on 1 slot.
2. **Full disks turned one loss into twelve.** About 30 nodes had under 2 GB free, while a quarter of all disk was. Those that filled dropped the scan's outputs. Nothing showed until the loss: then 3.0 TB were read again for a share of 0.25, over 400 s, while the gang trained on second copies.
3. **That repair ran on few machines.** When the copies ran out the gang stood for 166 s, with 85% of the cores idle and under 40 splits in each 40 s, on 4 to 12 machines. Then 460 ran at once on 260. We did not find what held them back. Nearly full nodes leave a recovery to others, but only a tenth were that full.
4. **Stolen time lengthened the shuffle,** from 145 s to 219, and a slow link was shunned with no fault. So 0.3% was read twice, where the target is 0.1%.
5. **A stored call costs 25 s more** before its first task than the plain program did, part of it from the cold cache.

We changed nothing after this run, since no second one could have checked a change.

A simulated expected failure in `tests/data/engine/test_recovery_room.py` shows the second point. By the code, a full node drops all of its scan outputs before it moves any rows, and rows that are read again are placed without regard to free disk.
