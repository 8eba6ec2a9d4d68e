# One sick node costs only its share

## The problem

0.5.0 survived a dead node, but not a sick one. A study (by a model) ran 105 jobs under about 430 faults, on nodes in network namespaces. No answer was wrong, but:

| Fault | 0.5.0 | Cause | Now |
|---|---|---|---|
| One node of ten kills workers that grow | The job fails in 6 to 14 s | Leases go to the node with most free slots, which is the one that has just killed a worker. Crashes were counted by task alone | It finishes, in 28 s |
| The same with a `ulimit` | The first `MemoryError` fails it | Every exception was the task's fault | It finishes, in 28 s |
| One disk of six is full | It fails after 20 s | One node's `OutOfSpaceError` was final | It finishes |
| A disk fills under a member | It fails | Rows rank above snapshots in a store, and could not leave it | It finishes with no restart |
| Three nodes of ten stall | The stage hangs | A straggler got one backup, which could stall too | It finishes, in 24 to 30 s |
| One holder's link has 4 Mbit/s | 21 to 37% of the pace for good | Stores were avoided only when reads failed | 100%, from 9 s after the fault |

The new figures are from one to three runs each, on a loaded host.

One job on ten nodes, with one node sick from early in the scan, against the same job on nine healthy nodes. Its tasks sleep for 3 s. Each is one run, at a load of 150 to 190, and all ended with the same bits.

| The node | Seconds | Pace over the whole job |
|---|---|---|
| Is left out | 64.8 | 100% |
| Has a full disk | 68.2 | 95% |
| Kills workers that grow | 71.0 | 91% |
| Stalls | 71.5 | 91% |
| Has a link of 4 Mbit/s | 75.4 | 86% |

A slow link shows only when the shuffle reads that node, and its share of the scan is then done again.

## A bad task or a bad node

| Option | Result |
|---|---|
| Shun a node after two crashes | Not built. A bad task would take two nodes with it, and 1% of random crashes would keep a tenth of 300 nodes shunned |
| Retry every exception elsewhere | Not built. A function that raises by chance would pass unnoticed, and every bug would take four times as long to show |
| **Try it elsewhere. Blame a node only once the task has finished there, and the node has failed three times with no success between** | No healthy node is blamed in 10,000 simulated runs |

`NodeHealth` keeps each node's streak, and each task keeps its setbacks. The engine's scheduler and the dispatcher of plain tasks both ask it where to try next.
Attempts that began before the last failure count with it, so that one pause or one `kill` of all workers is one failure.

Failing is quick, so a sick node took task after task while the first retries ran: 30 kills in one run. A node that keeps failing now gets no new task while a retry waits.
Idle workers on the wrong node are kept while a retry waits, or the controller would grant the same slot again.

The simulator found two wrong guesses. Sparing a task its last strike while another attempt still ran hung the query if that attempt had stalled.
And letting backups return to a node where the task had failed used up a good task's strikes there.

## A full disk

The node knows, so it says so at the first refused write, and no trial is needed. Waiting for the producer's error would cost 20 s. The cap on shunned nodes does not apply, since it guards against wrong suspicions.
So all full nodes but the last are shunned, and that one's error is the cluster's.

At first a node was taken back as soon as it had room for eight objects. With 1 TB on eight real machines, one of them lost, dropping spare outputs gave that room at once,
and nodes were shunned and taken back each second. A node now waits 4 to 10 s, and while most others have room it needs half its store's size free on disk.

The store could drop `Keep.RECOVERY` objects by itself. But a second copy that has taken a lost holder's place has that mark too, and only the program knows it.

For a member, restarting the gang needs idle slots and loses steps. Moving a few rows away leaves room for the snapshot in memory, so that comes first.
With snapshots of 8 MB in a store of 32 MB, one run in six still found no room. We did not find out why, and suspect holes between pinned reads. The test uses 3 MB, and 40 MB for the restart.

## A slow link

| Option | Result |
|---|---|
| Readers time their reads | Not built. Executors and nodes read by different code, and a store's queue looks like a slow link |
| The program times a large echo | Not built. A busy event loop or a full, healthy link would fail, and load is not failure |
| **The holder samples the kernel's busy time of a few sockets, and the program then has the link timed beside two others** | Named after 5 s. Four links that were all full at 20 Mbit/s passed |

Its rows are made again, not copied: 20 GB would take 11 hours at 4 Mbit/s.

Shunning alone left 67% of the pace in the second half of the first minute. Readers knew the old places of a whole window, and those reads never failed. They are now disconnected, as after a death.

## A slow member whose ranks fit on no one node

A copy replaces a node's ranks as a whole, since they share a relay. Splitting a team over nodes would change the layout of a running generation. A restart needs none of that, and
the gang already had one for spreading out: it saves, and loses no step. But no race shows that the new place is faster. So it waits for a second refusal, must save 20 s,
and leaves the same ranks alone for 10 minutes, and four times longer each time.
