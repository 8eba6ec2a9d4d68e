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
