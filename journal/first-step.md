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

## What has been timed

The run of 54.2 s came before the native call, the sites, the second pass's fetching ahead, plain `pickle` and the smaller first demand. With all of them,
[later runs](steps.md#with-rows) took 44 to 49 s, and 0.3.0 took 68 and 73 in turn with them. That is 1.5 times as soon, against a target of 2.5. Only the smaller demand was tried alone: 47 s with it, and 49 without.

Left as they are: the driver lists the input twice, which took 1.2 s; it plans for 0.4 to 0.5 s between large stages, while all machines wait; and it spent 3 s of CPU
on handshakes, two for each executor and member.
