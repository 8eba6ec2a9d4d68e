# The fault suite on real processes

## The problem

The simulator drives the controller's decisions, but not sockets, etcd, forks, the engine or the gang. And a test
that asks the system whether it did well can be wrong in the same way as the system. So the suite runs the real
nightly job under faults, and judges it from a record that is written outside the cluster's folders.

## What is recorded, and why that

| Question | The easy evidence | What is used instead |
|---|---|---|
| Who was in an all-reduce? | `gang.size` | Each process adds a random token and its step in its own lane of the gradient. A missing, doubled or stale member shows in every rank's sum |
| Did aborted work reach a checkpoint? | The record's generation number | The tracked state carries its lineage: which generation made which steps. No stretch may pass the step at which a later generation began |
| Was each row used once? | A count or a sum, where two errors cancel | Every batch's row ids, along the result's lineage, against one Polars process |
| Is a checkpoint on two machines? | `saved_on` | An onlooker reads the disks after each answer, with its own parser and digests |
| Does a gang hold part of its slots? | `slots_held` | Which members run, from `/proc`. A reservation has no process, so there status is the only witness |
| Is memory bounded? | `store_bytes` | Blocks of the arena's file, and each process's anonymous pages |
| The same bits? | The final weights | Each rank's state after every step of every generation, with a chain of its batches. Equal weights would hide ranks that swapped rows |

Each writer appends whole entries with one `write`, so `kill -9` loses nothing that was written. The promises allow
a loud failure, but here one fails the seed: the injector keeps within what the design tolerates.

Faults are tied to steps, not seconds. Rank 0 waits at a drawn step until the injector is ready, so on a fast or a
crowded host alike no fault comes after the job. A third of faults have a follower, timed for the recovery from a
death or from silence. Victims are weighted toward the leader, the driver's node and the checkpoint's holders.

Ten defects are planted in copies of the real source, at least one for each promise. The plants replace a line of
text, so a refactoring breaks them loudly. Hooks in the product would not break, but would ship.

## Short faults hid bugs

The first schedule healed everything within 6 s, and 49 of 50 seeds passed. But a system passes that by waiting. So
a tenth of faults now last 8 to 13 s, past every timeout, and pauses and cuts may last for good. A traceback in a
daemon's log fails the seed too, since a restart of the daemon would otherwise hide its crash.

## Bugs found

| Seen in | Defect | Fix |
|---|---|---|
| 1 of 50 seeds, after a power loss | etcd's peer port answers `null` for its member list until its log is replayed. The controller crashed on it, and `drumline up` then stopped the whole cluster | No members yet, so ask again |
| 1 of 183, on resuming | While a resumed run's first commit was being written, status said that it had no saved step. It looked up the new owner, whose bundle was not durable yet | The inherited checkpoint stands until then |
| 2 of 183, with no quorum | A write that outlived its term logged a traceback | Its error is read |

None gave a wrong bit or lost a checkpoint. The directed tests, which aim at one instant, are in `directed-faults.md`.

## The long runs

Seeds 0 to 199 at 20 epochs, one pass each, on a 32-core host that had other work. In each, about 740 faults landed while
the job ran: about 435 in training, 135 in preprocessing, 80 in the final commit and 70 in a recovery.

| Commit | With the clean run's bits | Generations | Longest stall | Time |
|---|---|---|---|---|
| `09d0d34` | 200 of 200 | 505 | 18.9 s | 668 s |
| `1980d3c` | 200 of 200 | 492 | 16.9 s | 590 s |
| `4a5d678`, on 24 cores | 200 of 200 | 502 | 26.9 s | 662 s |

The stall of 26.9 s is seed 118: one link was cut for good, and then the driver's machine was killed in the final commit.
The time passed between the new driver's start and its gang's. It was not traced further.

Between the first two commits [the independent check](independent-check.md) found that a cut-off leader could kill healthy
actors, and the simulator found a sound disk taken for an old one. The first pass had seen neither, so 200 seeds are no
substitute for a second workload.

## Where the suite itself was wrong

- **A whole gang counted as partial.** (5 of 183 seeds, all with a cut link. One was traced through its samples.)
  Members at the end of a cut link were left out, as nobody
  can end them, and so the rest looked like a remnant while all four trained.
- **Silence with no leader** (1 of 183). A node was paused in the final commit while the lone controller was down for
  12 s, and three members kept their slots. Only a leader can tell silence from slowness, and no job could have had
  those slots, so this is now a stated limit. A dead member must still end its gang with no leader.
- **A late sample** (1 of 48). On a crowded host two samples lay 11 s apart, and the gap before the first sight of a
  partial gang was counted against it. The time now runs from that first sight.
- **A program started during an outage** (1 of 132). The injector ran a killed program again while every machine
  was off, and it was rightly refused. It now tries again, as its user would.
- **A learner is no vote.** A restarted controller gives up its seat for about a second. If another is lost for
  good just then, two processes run and there is no quorum until the lost one is replaced. This came from reading the
  rejoin rules, not from a run. It is a stated limit, and the injector keeps to it.

## Cost

One seed took 54 CPU-seconds on idle cores. The four members were 45% of a profile, most of it the model's own
arithmetic. Confining the run to fewer cores than members, which turns off their polling, saved nothing (61 s on three
cores, 71 s on two): the batch load beside the job runs for as long as the job does. So the load now naps while it
holds its slots, which also keeps a shuffle in flight for more of the faults. Of what is left, about 30% goes to
controllers and etcd, for starting and for polling ten times a second. `--epochs 3` meets the same faults with a
seventh of the steps, and is the better way to hunt. CI uses it.

With a dozen runs at once on cores that other tests had saturated, a seed took 100 to 300 s. Three causes were the
suite's own:

- Linux shares the CPU between sessions. Each daemon has one, and all the injectors shared one, so they starved.
- `smaps_rollup` walks every page table, and was half of the harness's profile. `RssAnon` is a cheap upper bound, so
  the exact figure is now read only when the bound passes the limit. The harness fell from 17% of the CPU to 6%.
- Members poll when they see a core each, and cannot see the other runs. When runs outnumber the cores, each is now
  confined to three. The gain is unproven: throughput stayed near four seeds a minute as the other load rose.

## Not covered

- Unsynced writes survive a kill, so a missing `fsync` would pass.
- Links fail completely or not at all: no delay, loss or reordering.
- A run has one gang of four, and at most one lasting fault among the nodes.
- An onlooker's check of the disks accepts a newer copy in place of the one that was called saved, since that may
  have been pruned in between.
- A long stall is reported and its logs are kept, but only 120 s without a new step fails a seed. The slowest
  recoveries follow a link that stays cut between the driver and a node that the controller still hears: a start
  there, and each read from it, must time out before the node is avoided.
