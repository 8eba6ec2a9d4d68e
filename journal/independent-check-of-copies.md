# An independent check of copies, priorities, drains and backups

The authors' fault tests read private state to tell a copy from a first member. This check, in `tests/faults/audit`, uses only what a user can see.
It shares their cluster plumbing and none of their checkers. Its job and judge were first written before the source of these mechanisms was read.

## The promises, and how each is judged

| Promise | The judge |
|---|---|
| Each sum has one contribution from each rank | Each rank sends a token of its generation, step, rank and rows in every slice. `map_reduce` sums an exact integer of each row and the model. Both are computed again from the recorded rows, for every process that got a sum |
| Aborted work reaches no checkpoint | The tracked state lists the generation that made each step. Every loaded checkpoint must be a prefix of the result |
| Each row once | Every epoch's ids and payloads. All processes of one rank must see one batch in one step |
| Saved for good | No generation begins below a step that `status` or `load_checkpoint` had shown, and loaded steps never fall |
| All slots or none, and bounded stores | `status`, once a second |
| The same bits | Each process's model after each step, each loaded checkpoint, the result and the reports, against a clean run with one copy |
| Copies that differ | One replica sends a wrong number, often while its twin is stopped. The run must stop with a clean checkpoint, or end with the clean bits |
| A takeover skips nothing | Every due file is saved, and every rank runs the code below its loop |
| `dl.once` and keys | One value over all attempts and retries, and no `fn` in a call that began after a value had been returned |
| Drains | No member steps on a drained node, which is then wiped |
| Backups | After each job every disk is wiped, and the new cluster must load the last step |

The job is submitted with a key to 4 to 13 nodes in network namespaces, with one or three controllers. Nodes are killed, wiped, rolled back, paused, cut off, slowed and
drained. Links drop or reset packets. Members, relays and controllers are killed and paused. Some faults wait for a new copy's first sign of life, or for the run's last steps.
Urgent jobs take the gang's slots, and `submit` is killed and retried. Seeds vary the size of a sum, of a row, and the spacing of checkpoints.

`tests/faults/test_audit.py` is a short form. It also plants two defects, which the judge catches: copies that are not compared, and a piece that is left out of a sum.

## Runs

These ran on one host of 32 cores, with a load average of 12 to 107.

| Commits | Runs | Faults | New copies, moves, takeovers | Aborted generations | Result |
|---|---|---|---|---|---|
| 2122849 to 8a368a8 | 44 | 522 | 606, 21, 117 | 174 | No breach. One run missed its last fault, by a mistake in the check |
| 0896368 | 20 | 220 | 221, 14, 23 | 75 | One run had a wrong number with no twin to compare it. See below |
| be7484b | 13 | 111 | 133, 8, 22 | 32 | No breach. Two runs with a wrong number lost its twin first, so their bits were not judged |
| 9580617, one run of each plan | 14 | 130 | 181, 3, 24 | 51 | No breach. Three were begun again, since on the loaded host their clean runs had passed 180 s. Those now have 600 s |

Small programs tried single promises, once each, and all held:

| Program | What it met |
|---|---|
| Four `submit --key` at once, for 8 keys, with the controller killed for 7 | One job, one call and one value each. A timeout held across a controller's restart |
| 30 calls of `dl.once`, whose node was paused or cut off inside 6 | One value for each key |
| Named runs in a row, with 12 kills and 4 losses of every disk | Each run that `train` had returned was in the backup |
| Two losses of every disk in mid-run, with replicas | Each resume named the backup, and the bits were the clean run's |
| Two holders of a checkpoint drained at once and wiped, three times in each of two programs | The checkpoint, random materialized rows and task results were the same. Results that cannot be made again held up the drain by name |
| 15 single faults among ready replicas, away from the program's node | No restart, and no step waited over 0.3 s |

## Findings

**A dropped leader can overwrite a newer file.** Rank 0 saved a file in steps 700 and 900. Its node was paused just before the first, the replica took over and saved both, and the run ended.
When the node woke, the old member wrote step 700 over step 900. The documents said that only one copy may overwrite a file, and that the new leader waits until its twin has been ended.
It cannot wait for a machine that may never return, and a guard cannot stop a call that it has already allowed. Members of an aborted generation have always had this limit. Copies have since got [a lease](copies.md#a-dropped-leader-and-files).

**A checker of the simulator had been loosened too far.** It excused a gang that stood still whenever a team had no live copy, so that a paused sole copy could be waited for.
That also excused killed copies. With the escalation of a last copy's loss removed, 31 of the 35 seeds that hung passed. The excuse now needs a pause, all 35 fail, and that defect is among the planted ones.

**A wrong number counts if its twin is lost before the comparison.** In one run the check stopped a leader while its replica sent a wrong number, and the leader's node killed it for being stopped.
The checkpoint had waited, and was committed 20 ms after the takeover. Seven later copies disagreed with the survivor and were dropped, the run said so, and it ended with wrong bits. It takes a faulty
copy and a loss together, and a run with one copy is no safer. But the run had the evidence seven times, and went on.
Now checkpoints wait for the next copy, and if that differs from a survivor that once had a twin, the run stops. The judge excuses nothing.

| Design | Verdict |
|---|---|
| Restart from the last compared checkpoint | It checks everything, but replicas exist to avoid that restart |
| The new copy replays from that checkpoint | It would also find one wrong number. But every relay would keep its sums at all times, and every snapshot would need what a hand-over carries. A new copy without rows is [slower than the gang](steps.md#what-went-wrong), which would wait for the longer backlog. Not built |
| Hold the snapshots back, as for a twin that lags | Rank 0 waits for the answer to its last snapshot before it takes the next, so with `checkpoint_every` it would never hand over |
| **The saver waits, and answers rank 0 at once** | Chosen. It waits for at most 30 s, and not at all if there is no room, since a run that saves nothing is not safer |

**A drain does not keep random results of `dl.remote` tasks.** They are made again, as documented, and one that differs raises `DataLostError`.

**A blip can make one of two nodes look slow for good.** On 9580617 the simulator failed 3 of 20,000 seeds with a needless move. With one other node, a node's distance
is the least that its turns have exceeded its own work. The two come from different reports, so 0.6 s of slowness took that from 4.0 ms to 1.8 ms or less.
Subtracting the gang's usual work, which one node's blip does not raise, passed those seeds and 8,211 others with two nodes.

## Leases, spare hubs and running clusters

| Plan | What it adds |
|---|---|
| `files` | Rank 0's leader is paused or cut off at a save, for 3 to 13 s. With the lease's timer removed, the judge caught step 2699 written over step 2999 |
| `heir` | A replica sends wrong numbers, and its twin is killed. The run must stop with a clean checkpoint |
| `hubs` | Faults strike idle nodes while they add up long sums. The hubs are forced on, since they gain nothing on one host |
| `dark` | Every process is killed at once |

Nodes on one kernel count as one host, so earlier runs never took the paths between hosts. Half of the seeds now make each namespace a host.
One `heir` run failed by a mistake in the check, which looked for a replica just after it had been ended for writing a file.

`client.py` runs the load against a cluster that is already up, and each process records on its own machine. `verdict.py` judges copies of those folders,
against clean runs that it makes itself, and allows clocks to differ by 0.1 s. A destroyed machine's batches are taken from the clean run, which the survivors' tokens then check.
On loopback, with three controllers and SeaweedFS as the backup, it passed through five kills of one machine, one of all six, and a restore to empty disks.

## On seven machines

One seed ran on six nodes, three of them controllers, and a client. In 160 s it met four pauses of 8 s, three one-way cuts, a full cut and two power losses,
beside the client's own drains, urgent jobs and retry. Both training jobs and both urgent jobs passed. The job of 400 `dl.once` calls failed.

**A replaced program called `fn` for a key that was already recorded.** Its machine was paused for 8 s. The next attempt recorded the key, and 0.5 s later the old
program woke, began its own call with that key, and ran `fn`. Its result was refused, so no caller got a second value and no record was lost.
But the manual said that `fn` is not called. An attempt read the job's log only at its start, and learned that it was over only when it wrote.

The first guess was a pause between the answer "not recorded" and `fn`, which nothing can prevent. The record showed otherwise: the pause fell in the sleep before the call.

| Design | Verdict |
|---|---|
| Excuse replaced programs in the judge | It drops a promise that can be kept |
| A lease, as for a leader's files | It saves a request, but rests on clocks |
| **Confirm the attempt before `fn`, as `write_parquet` does** | Chosen. A new key costs a second write of the controller. A recorded key costs nothing more |

A test in `test_zombies.py` fails without that request. A pause inside the call can still make `fn` run late, and the manual now says so.
So the judge now goes by when the call began, where it went by when `fn` ran. Planted records show that it still catches a repeat and a second value.
This run's record has no such times and still fails, as it should. The fix has not run on those machines.

## Not covered

A restore from the backup on real machines, PyTorch under faults, gangs that change size, and the refusals of `map_reduce`. Memory is judged only by the stores' own figures.

## Repeated on the release

The same seed and the same ten faults ran again on seven machines with 02c781b. All five jobs passed, and both models came back from the backup after all six disks were wiped.
