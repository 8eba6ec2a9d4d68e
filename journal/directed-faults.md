# Faults aimed at one moment each

Random faults seldom land in a window of a few milliseconds, and never go beyond what the design tolerates.
`tests/faults/scenarios/` does both on purpose, on real processes. The checkers of the random runs judge most of them.

## Reaching a moment without hooks

| Moment | How | Rejected |
|---|---|---|
| The scan, each shuffle, the gang's start, between epochs | Gates in the user's own code, which note who waits there | Polling `status`: a stage of the small job is over in one or two polls |
| Each of five points in a commit | Stopping whoever must act next (driver, one holder, controller, both holders, driver), and watching the disks | Patching the daemons, which tests other code than is shipped |
| A reservation | Stopping a node whose answer it needs | Waiting to see one: even under a flood it often lasted under 0.1 s |
| A zombie that really runs | Pausing its whole machine, and waking it alone | Stopping only the member, which its node kills within a second |
| A clock jump | A preloaded `clock_gettime` with an offset for each group of machines | libfaketime 0.9.10: with the monotonic clock left alone, Python's `time.sleep` fails with EINVAL |
| A full disk | A tmpfs for each node, in a mount namespace, with a ballast file | |

## Bugs found

### Three controllers resumed from an older checkpoint, without a word

**Test.** Step 200 is saved. Everything loses power, and all three controllers come back with their disks of step 100.
So does one node. The two nodes that hold step 200 come back last.

**What happened.** The job printed `resumes from step 100`. The operations manual said that a leader notices newer
records on a node, and it does, but only on a node that reports. A lone controller waits for all nodes but one. Three
trusted etcd, and gave up on silent nodes after 3 s.

| Option | Why not |
|---|---|
| Always wait for all nodes but one | Losing a rack with the leader and two nodes would stop every run until an operator came |
| Wait only if a disk looks restored | A snapshot of a whole disk cannot be told from the disk |
| Wait only if the leader's own member restarted | A member that was paused never restarts, lags, and may win |
| Rebuild the records from the nodes' commit notes | A note names a run's id and step, but not its name, terms or job |

**Fix.** A member that starts from its disk while no quorum runs draws an id, and the controllers pass these ids to each
other directly. A leader that knows an id which the records do not list waits as a lone controller does, and then lists
it. An ordinary failover waits for nobody. When a holder returns, the leader says that its records are old, and serves
nothing.

That left out holders that the old records believed dead or never knew: see [old-records.md](old-records.md).

### A third of a single epoch spilled while most stores stood empty

**Test.** 1 GB of rows, three stores of 32 MB, two slots each, one epoch. Spill is summed over the run, because its peak
hides files that come and go.

**Cause.** The driver made half of all stores' bytes ahead, but a block stays on the node that made it. A gang of five
leaves one free slot, so one store got nearly everything. A busy host does the same in part, as quick nodes take more tasks.

| Version, on a host with about ten runnable processes a core | Gang of 3 | Gang of 5 |
|---|---|---|
| Any idle executor takes the next task | 27 MB (0 on quiet cores) | 321 MB |
| Executors on a full node wait | 0 | 60 and 211 MB |
| So do second attempts, and the first window | 0 | 3 MB |

**Fix.** While rows may be read only once, a node holds at most two thirds of its store in them, as long as another has
room. A gang that then waits lends its slots, which brings executors to the other nodes. If nothing can be made for 3 s,
the run spills from then on. The first version forgot that slow tasks are raced, and the race always went to the idle
executor, which was idle because its node was full.

**Cost.** With few free slots, less is made ahead and more on lent slots. The runs above were too disturbed to time it.

**What is left.** A window has at least eight partitions, for mixing, and cannot depend on the cluster. So, by arithmetic,
rows of ten times the stores need about 120 partitions to pass without spilling. With fewer, some spill.

### `status` lost a resumed run's saved step for a moment

Between deciding a resumed run's first commit and writing it, the record named the new run, whose copies were not yet
listed. The checker saw step 240 and then none. Status now shows the inherited checkpoint until the write is durable.

## Wrong guesses

Reading the code suggested hangs after a one-way cut between a program and a node, after a spill file vanished from a
live node, and with a gang that needs both ends of a cut link. None hung. The first restarts elsewhere, the second makes
the rows again, and the third goes on if the link returns and otherwise names both nodes.

## Not covered

- A worker killed for memory is a worker that gets SIGKILL. No test makes the kernel run out.
- Power loss is SIGKILL for every process, which keeps the page cache.
- The clock of etcd does not jump, since Go does not ask the C library for the time.
