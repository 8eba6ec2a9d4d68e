# What the first step of `night` waited for

With 0.3.0, the first step came after 84 and 89 s on 48 machines of 8 cores, which were 80% idle through the scan. We had put that
[down to slow machines](night.md#the-last-runs-and-what-they-could-not-show). That was wrong. Our trials on four machines could not show it,
since one driver keeps up with 32 cores.

`nightly_job.py --timeline` now prints, for each stage, the driver's CPU and the mean machine's idle share, disk and link.

## The roofline

This run already had one call to the driver for each task, in place of one for each file. The last column is the stage's time multiplied by
the machines' busy share: what it would take if no core waited.

| Stage | Tasks | Seconds | Driver, cores | Machines idle | Link, MB/s | Roofline, s |
|---|---|---|---|---|---|---|
| Imports, two listings, starting executors | | 3.7 | 1.0 | 98% | | |
| Scan | 9,112 | 19.6 | 0.95 | 53% | 0 | 8.7 |
| Second pass | 2,178 | 10.6 | 0.29 | 35% | 169 | 5.9 |
| Pairing stops | 2,176 | 8.9 | 0.37 | 30% | 174 | 5.3 |
| The aggregate, in four stages | 3,293 | 5.2 | 0.1 to 1.0 | 17 to 96% | up to 136 | 2.0 |
| The first rows, and starting 256 members | 21,760 in all | 6.2 | 0.95 | 73% | 12 | |
| **First step** | | **54.2** | | | | **22, and the two starts** |

About half of the busy time in the two stages that use the network is the kernel's.

## The driver compared the hosts' copies

An executor that finds its own host's copy of a file has the driver read eight samples of the listed one. That is eleven system calls, and
Python gives up its lock around each. With a pool of threads beside the event loop, most of the cost was getting the lock back.

| Option | Verdict |
|---|---|
| Sample all files at listing, and send the digests with the tasks | Every job would pay, also on a shared disk. And the driver would no longer look at its own file after the worker has read: a folder of old files that was swapped in would pass, if it differs only between the samples |
| One call for a task's files, in Python (0779e76) | It was enough on one host, with 24 files in a task. On 48 machines, with four, the driver's threads spent 25 s in those calls during a scan of 20 s |
| A second process beside the driver | It needs a port, keys and a life cycle, for work that takes microseconds |
| The samples' digests ride in the task's reply | It saves a message, but the engine would have to know of files, and a task's dataset may have been listed by another process |
| **One call for a task's files, and one native call to read them** | The same bytes are compared. The lock is given up once |

The comparison has moved from each file's opening to the task's end. A difference is reported in place of any error that it may have caused. A worker
must still know at the opening whether its copy is newer than the listing, since then all bytes are compared. It asks once for the driver's
clock, and each later reply corrects that. The estimate errs toward comparing everything.

On one busy host, with 6,000 copied files of 2 MB, the two versions ran in turn:

| The program's CPU for each file, ms | One shared folder | A copy on the node |
|---|---|---|
| 0.3.0 | 0.14, 0.12, 0.12 | 0.63, 0.56, 0.65 |
| Now | 0.13, 0.12, 0.10 | 0.17, 0.14, 0.16 |

## An old copy that passed for the program's

A digit is corrected in the program's file, and its time is set back, as `cp -p` of a file with a fixed time does. `rsync -a` then skips it, and the hosts keep the old one.
Eight samples miss one digit, so a test read the old bytes with no error.

| Option | Verdict |
|---|---|
| Compare every byte | The program's host reads the whole input, for every job |
| Keep each file's digest, by inode and ctime | Each night's logs are new, so it would help only our hard-linked benchmark |
| Two hosts compare their copies | It doubles the reading, and both may be old |
| **Sample only a copy whose ctime is later than the program's file's** | No program can set a ctime, so such a copy at least could have been made from that file. It needs no further call or read |

Each reply bounds the difference of the clocks from both sides, and each test takes the bound that compares more. The cost falls on equal copies that all came from a third
place: those that arrived before the program's are compared whole, with a warning. `link_copies.py` makes just such copies, so the benchmark renews their ctimes.
A later copy of an outdated source with the same size and time still passes. Nothing but all its bytes tells it apart.

## Rows crossed the network twice

A reducer reads only the second pass's outputs of one coarse bucket. Those were on nine nodes, and the reducer on a tenth.

| Option | Verdict |
|---|---|
| Keep runs of maps on one node, so that the second pass reads locally | Its tasks would have to cover many buckets of a few maps. That changes the plan, and the reducers get four times the pieces |
| Begin the second pass during the scan | It is sized from the measured buckets. And its cores are two thirds busy anyway |
| **One node splits a bucket and then reduces it** | Only placement changes, so blocks and saved runs stay the same |

The tasks of a bucket share a `Site`, which the first node to take one of them claims. No executor waits for that: an idle one takes another node's
task. Lost outputs ignore their site, so that the whole cluster makes them again. In a simulation of 48 nodes whose paces differ by up to a half, reducers found 89% of
their input on their own node. With 300 nodes there are fewer buckets than nodes, so little of this gain will remain.

A task of the second pass also fetches its next 8 MiB while it splits the last.

## The driver's cost for each task

A task cost the driver about 0.6 ms on those machines, and pickling its arguments with cloudpickle took 2 s in all. They now go through
plain `pickle`. While the gang started, the driver also ran thousands of the last stage's tasks, of which the first window needs 256. Until a rank
has begun, it now asks for 1,024.

## The last stage, and the first epoch

The gang of `night` leaves 120 of 376 slots. They made 25 million rows a second, where the gang wants 42, so the first epoch's steps took about 19 ms and the second's 12.3.
That is 4.8 µs for a row and slot, and we took it for CPU. **It is not.** These are the CPU seconds of nodes and executors on one busy host, for 5.7 GB of logs and 11.3 million rows. The
plan was cut and compressed as `night`'s is. The versions ran in turn, three times, and gave the same digests.

| Stage | Before | After | ns a row, after | Where most of it goes |
|---|---|---|---|---|
| Scan | 10.3 to 10.7 | 9.8 to 11.8 | 920 | Polars' parser 35%, skipping lines 18%, the kernel 17% |
| Second pass | 2.7 to 2.9 | 2.5 to 3.0 | 240 | Blosc 34%, the kernel 27%, scattering 12% |
| Pairing stops | 3.9 to 4.4 | 3.8 to 4.7 | 340 | The user's function 36%, Blosc 31% |
| The aggregate's first stage | 1.5 to 1.9 | 1.5 to 2.0 | 130 | Decompressing 27%, of all columns though it reads three |
| Last stage | 5.5 to 6.0 | 4.9 to 5.7 | 460 | The user's expressions 35%, joins 23%, Blosc 20% |

The shares are from before. Joins no longer gather keys that they drop, which is the last stage's gain. The rest is within the noise. The user's expressions and the compression that the network
needs are over half of the last stage, so no change to the engine halves it. Even three times this host's cost would be 1.4 µs. We infer that the rest is waiting:
two thirds of the inputs lie on the gang's nodes, 15 machines then serve all rows and their second copies, and the driver is saturated. No profile on those machines has shown it.

| Option | Verdict |
|---|---|
| Larger tasks in the last stage | Its tasks are the partitions that checkpoints and epoch plans name |
| Fetch a task's input ahead | It hides one wait, but the bytes still cross the gang's links |
| Always make all rows first | A stage that is slower than the gang, or larger than the stores, would hold back the first step for long |
| **A head start, if the gang takes over half the slots and all rows fit** (0bda9ab) | Rows are made beside their input, by all slots. It lasts at most a third of the wait for the first rows |

This is a trade: the first step comes later, so that the first epoch need not wait for rows. `HEAD_START = 0` gives the other side. A slow gang, or a run that stops after a few steps, only loses by it.

On 12 machines, with 64 copies and three epochs, one run each:

| | First step, s | Step, ms | Whole job, s |
|---|---|---|---|
| 0.3.0 | 19.9 | 11.0 | |
| No head start | 14.9 | 11.5 | 78.5 |
| A third | 20.3 | 10.6 | 79.2 |

The whole job is the same, so the head start only moves time. It stays since steps that wait for rows also mislead the choice of machines to replace, and replicas wait for all rows.

## Several tasks in one call

With all slots at work, the last stage's 21,760 tasks would be bound by the driver. So from 64 executors on, one call carries several tasks of a stage, up to 1.5 s of work, and asks about the hosts'
copies once. Batches shrink to one task near the end of a stage or a demand. After a crash the stage's tasks go singly, so that the right one is blamed.

| 1,500 tiny tasks, with a gang and second copies | The driver's CPU for each, µs |
|---|---|
| Singly | 403, 411, 433 |
| Up to six in a call | 238, 257, 211 |

The second row made a third fewer second copies in that time, which is part of its gain. Executors also ended after a second without work, which is less than the scan's last tasks and
the next stage's planning took. Their successors shook hands with the driver and every node again. A large cluster now keeps them for up to 4 s. That was reasoned from the timeline, and not timed alone.

With `night`'s numbers of tasks and tiny contents, planning between two stages took 0.03 to 0.22 s of CPU on this host, so it was left.

## What has been timed

The run of 54.2 s came before the native call, the sites, the second pass's fetching ahead, plain `pickle` and the smaller first demand. With all of them,
[later runs](steps.md#with-rows) took 44 to 49 s, and 0.3.0 took 68 and 73 in turn with them. That is 1.5 times as soon, against a target of 2.5. Only the smaller demand was tried alone: 47 s with it, and 49 without.
Those runs had no batches, no head start, and executors that ended after a second.

Left as they are: the driver lists the input twice, which took 1.2 s; it plans for 0.4 to 0.5 s between large stages, while all machines wait; and it spent 3 s of CPU
on handshakes, two for each executor and member.
