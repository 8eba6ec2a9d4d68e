# The journal

Each entry records one design decision: the problem, the options with their figures, and what failed. [`bugs/`](bugs) has a short note on the cause of each bug.

**A decision still holds unless it is listed as [replaced](#replaced) or [partly replaced](#partly-replaced).** Each entry has the figures, the names and the
files of its day, so see [the manual](../README.md#documentation) for the present. When you replace a decision, move its entry to one of those lists.

## The whole job, measured

- [The baseline, and what changed since](baseline.md)
- [The night at full size](night.md)
- [The step of 0.6.0 on 48 machines](night-0.6.0.md)
- [0.6.0 on one host, beside earlier versions](one-host-0.6.0.md)
- [The step of 0.9 on 48 machines](the-step-of-0.9.md)
- [The night at its real size](forty-terabytes.md)
- [Where the night's time goes, at 40 TB](where-the-time-goes.md)
- [What the first step of `night` waited for](first-step.md)
- [The night under churn](storm.md)
- [Turning from a quiet node before any verdict](quiet-nodes.md)
- [Real machines: what the network changed](real-machines.md)
- [What limited one host at 1,000 nodes, and what leaked in an hour](scaling.md)
- [Start-up, and four figures that seemed worse than 0.2.0's](start-up.md)

## Figures of earlier releases

- [Figures of earlier releases, and what they taught](earlier-figures.md)
- [Releases 0.2.0 and 0.3.0 on real machines](machines-0.3.0.md)
- [0.4.0 on one host](one-host-0.4.0.md)
- [The last runs of 0.4.0, and what they changed](release-0.4.0.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [Operators, readers and tables: how they run, and their figures](operator-figures.md)

## Programs

- [Steps, in place of replaying programs](program-steps.md)
- [Series: nights in order](series.md)
- [Rows that outlive their job](kept-rows.md)
- [Which old runs resume](old-runs.md)
- [One script in each process](one-script.md)

## Reading files

- [Which files are data, and how to talk to S3](folders-and-s3.md)
- [Text files as people save them](text-files.md)
- [Splitting CSV that has quoted line breaks](csv-splitting.md)
- [Skipping the CSV lines that a filter rejects](csv-line-skipping.md)
- [Two Parquet decoders, one answer](parquet-decoders.md)
- [Files whose columns drift](schema-drift.md), [in part](#partly-replaced)
- [A night costs its window](pruning.md)
- [Reading Delta Lake and Iceberg tables](lake-tables.md)
- [Writing Delta Lake tables](delta-writes.md)
- [A whole recurring night](recurring-night.md)
- [Knowing that every reader had the same input](input-digests.md)
- [Keeping links and disks busy while cores parse](reading-ahead.md)

## Queries and operators

- [A batch engine on actors](batch-engine-on-actors.md)
- [Refusing expressions that need other blocks](expression-check.md)
- [Giving a dataset one value](one-value.md)
- [A run's record holds its physical plan](physical-plan.md), [in part](#partly-replaced)
- [Samples, limits, percentiles, partitioned writes and encoders](polars-methods.md)
- [Windows and as-of joins](windows.md)
- [Features over time, for a key of any size](long-windows.md)
- [Counts and sums past 32 and 64 bits](overflow.md)
- [Splitting by values](split-by-values.md)
- [Joins and scans on TPC-H](join-planning.md)
- [A join's hot and null keys, in many tasks](skewed-joins.md)
- [A key with a third of the rows](hot-keys.md)

## The speed and memory of preprocessing

- [Preprocessing: where the time goes, and what moved it](preprocessing-speed.md)
- [Operator speed](operator-speed.md)
- [What a partition costs, and why Parquet was no faster than CSV](cost-of-a-partition.md)
- [What reading costs before and beside the rows](fixed-costs-of-reading.md)
- [Reading only what a query uses, and reading it from S3](reading-what-is-used.md)
- [TPC-H again: the costs that are not decoding](small-queries.md)
- [From 11 core-seconds a GB towards 7](cores-for-a-gigabyte.md)
- [Cliffs: skew, width and long chains](cliffs.md)
- [What still grew with the input](executor-memory.md)
- [Allocator settings for workers](worker-allocators.md)
- [The driver with 800,000 blocks](many-blocks.md)

## Shuffles and the object store

- [The shuffle: an index inside each map output, merged on its node](shuffle.md), [in part](#partly-replaced)
- [The shuffle at a terabyte: two passes, compressed](two-pass-shuffle.md)
- [The shuffle at 40 TB: bucket by bucket](shuffle-by-bucket.md)
- [A shuffle that goes on without copies](stashes.md)
- [Copying only the rows that a gang reads next](next-rows.md)
- [Packing a shuffle's pieces by bits](bit-packing.md)
- [After the shuffle: local tasks, few groups and the driver](after-the-shuffle.md)
- [The object store: who gives way when it is full](object-store.md)
- [Who holds a store's memory](who-holds-store-memory.md)
- [Checksums in spill files](spill-checksums.md)
- [Freeing what is spent](room.md)
- [One account of room](account-of-room.md)
- [Keeping map outputs, or a second copy of the feature rows](map-outputs-or-second-copy.md)

## Rows for training

- [Getting a batch from the store into a step](loader.md)
- [The shuffle window: mixing against memory and network](shuffle-window.md), [in part](#partly-replaced)
- [Scattering all rows before training](scattering.md)
- [Telling ranks where their rows are](locating.md)
- [Reading rows seconds ahead](seconds-ahead.md)
- [Rows that must cross the network in every epoch](paced-reads.md)
- [Fewer row bytes beside the gradients](row-traffic.md)
- [From a buffer to a batch: tiles, lists and text](rows-into-batches.md)
- [A batch's types, and an epoch's tail](batch-types.md)

## Collectives

- [The all-reduce: algorithm, waiting and language](all-reduce.md)
- [The sum on one host, in stripes](stripes.md)
- [The exchange between machines](exchange.md), [in part](#partly-replaced)
- [Relays](relays.md), [in part](#partly-replaced)
- [Districts: two levels of hubs](districts.md)
- [Lost packets](lost-packets.md)
- [Large sums: threads in the relay lost](large-sums.md)
- [`all_to_all` on the tables' mesh](all-to-all.md)

## The speed of a step

- [The step of `night`, with pieces, replacements and replicas](steps.md)
- [Questions about the step that only real machines answer](step-on-machines.md)
- [The step between machines, against its floor](the-steps-floor.md)
- [A step between machines, hop by hop](hops.md)
- [A relay's and a hub's turns](relay-turns.md)
- [What a step costs outside its call](between-two-steps.md)
- [One hour of the night on 48 machines](the-hour.md)
- [What a member's step costs, and what exists once](member-tidying.md)
- [A step pays only for what it uses](step-listeners.md)
- [One meaning for "piece", "replica" and "copy"](one-name-each.md)
- [A gang's idle cores](cores.md)
- [Sharing a node's work in pieces](pieces.md)
- [A member's further slots compute its pieces](helpers.md)
- [Pieces are added as they end](piece-loop.md)
- [Further slots go on with the loop](lockstep.md)
- [Moving members off slow cores: built, measured and removed](slow-cores.md)

## Placement, replacement and replicas

- [Placing a gang by measurement](placement.md)
- [Moving a gang off a slow machine](moving.md), [in part](#partly-replaced)
- [One rule for leaving a slow machine](leaving-slow-machines.md)
- [Twins on robbed machines](twins-on-robbed-machines.md)
- [Second copies of a node's ranks](copies.md), [in part](#partly-replaced)
- [Copies that lag](lagging-copies.md)
- [Spare hubs go, and replicas stay](spare-hubs-and-replicas.md)

## Restarting and resizing a gang

- [Barrier execution: how a gang starts, fails and starts again](barrier-execution.md)
- [Restarting members: new processes, or the survivors](restarts.md)
- [What a gang waits for when a machine is lost](machine-loss.md)
- [A restart that overlaps its parts](early-start.md)
- [Telling a hung rank from a slow one](stalls.md)
- [A run keeps its ranks](sharing-slots.md)
- [Going on with another size](resizing.md), [in part](#partly-replaced)

## What a checkpoint saves and restores

- [Restoring a run only to a state that it was really in](loop-contract.md)
- [Restoring a loop's shapes, not refusing them](loop-shapes.md)
- [State that the loop carries](carried-state.md)
- [Exact state, and whose code a module is](exact-state.md)
- [The order in which state comes back](restore-order.md)
- [The order of a restored set](set-order.md)
- [One exact check of repeated steps](repeated-steps.md)
- [Ranks hold one model](one-model.md)
- [Files that lost steps wrote](own-logs.md), [in part](#partly-replaced)
- [A loop may read a file or change it](loop-files.md)
- [A tracked name is the ways to its object](tracked-names.md)
- [In a resume, every difference of set-up is an edit](every-difference.md)
- [Secrets in set-up's variables](secrets-of-set-up.md)
- [A value of set-up is its first one, or is declared](declared-set-up.md)

## Keeping checkpoints

- [The checkpoint path, and what it costs](checkpoints.md)
- [Keeping checkpoints on a node's disk](checkpoint-store.md)
- [Where a private cluster keeps named runs](private-checkpoints.md)
- [What it takes to save, delete or condemn](evidence.md)
- [Zones, lost programs and second copies of rows](zones.md)
- [A backup that outlives the cluster](backup.md)
- [A keyed job's log is kept in the backup](job-logs-in-the-backup.md), [in part](#partly-replaced)

## Trainers and models

- [PyTorch: equal models, and the weights of gradients](pytorch.md), [in part](#partly-replaced)
- [Accumulated batches are weighed at the loss](weights-at-the-loss.md)
- [A rank's weight is stated, or is its rows](stated-weights.md)
- [DistributedDataParallel and Lightning on a gang](trainers.md)
- [Boosted trees on a gang](boosting.md)
- [Which module is saved, and who made a matrix](stated-models-and-matrices.md)
- [Sharded tables](tables.md)
- [Warm starts and encoders](warm-starts.md)

## Writes and stored calls

- [Committing a write](commits.md)
- [Which commits a write may undo](seen-versions.md)
- [Naming partitions, to replace them and to miss them](named-partitions.md)
- [Copying a file into S3 once at most](single-copies.md)
- [Receipts, and one ledger of writes](receipts.md), [in part](#partly-replaced)
- [A write says what it put in each folder](slips.md), [in part](#partly-replaced)
- [Runs and writes that outlast their program](finishing-stored-calls.md)
- [A library before libc, under the watch of files](libc-shim.md), [in part](#partly-replaced)

## Tasks, actors and variables

- [The task runtime: one keeper, and batches](task-runtime.md)
- [One actor system for tasks, executors and members](one-actor-system.md)
- [What workers inherit from the program](what-workers-inherit.md), [in part](#partly-replaced)
- [Comparing large values at every call](comparing-at-every-call.md)
- [Changed variables are declared](declared-variables.md)

## Sharing a cluster

- [Sharing slots between gangs, batch work and actors](allocator.md)
- [When a waiting gang may hold others back](holding-back.md)
- [Retries and priorities](retries-and-priorities.md), [in part](#partly-replaced)
- [Sharing a cluster: growth, libraries, Slurm and Kubernetes](shared-clusters.md)
- [Draining a node](draining.md), [in part](#partly-replaced)

## Controllers and their records

- [The controller: what is durable, what is rebuilt, and when it may speak](controller.md)
- [Records on etcd: who leads, and who may vote](controller-records.md)
- [Old records whose newer checkpoint is on nodes that they do not wait for](old-records.md)
- [What a restarted leader may answer](doubt-holds-back-resumes.md)
- [What a controller does in one turn](bounded-turns.md)

## Nodes and links

- [Starting and ending processes on one host](launcher.md)
- [How a node starts, watches and ends its processes](node-processes.md)
- [What Drumline assumes of its host](hosts.md)
- [Encryption: TLS from the token, with records framed outside OpenSSL](encryption.md)
- [Encryption on disk, and the backup's recovery key](encryption-on-disk.md)
- [How soon to give up on a silent machine](suspicion.md)
- [Load is not failure](load-is-not-failure.md)
- [One sick node costs only its share](sick-nodes.md)
- [One record of a node's health](one-health-record.md)
- [A node watches its workers' memory](memory-watch.md)
- [Ending the processes of a paused machine](wardens.md)
- [When a node without a leader ends its work](cut-off-nodes.md)
- [A leader that most nodes cannot reach gives way](giving-way.md)
- [Broken links and long outages](broken-links.md)

## Monitoring

- [A run's history](run-history.md)
- [Where steps go](step-times.md)
- [Where a job's time went](job-timeline.md)
- [Saying that a night will be late](late-nights.md)
- [The cause of a slow step](slow-steps.md)
- [Seeing why a job is slow or hung](seeing-a-stall.md)

## Tests and checks

- [The fault suite on real processes](fault-suite.md)
- [Faults aimed at one moment each](directed-faults.md)
- [The seeded simulator, and what it found](simulator.md)
- [A check written from the documents alone](independent-check.md)
- [An independent check of copies, priorities, drains and backups](independent-check-of-copies.md)
- [A check with ordinary programs](ordinary-programs.md)
- [Thirty ordinary programs, against the rules for variables, files and set-up](thirty-programs.md)
- [0.6.0, checked against its promises](promises-of-0.6.md)
- [0.8.0, checked against its promises](promises-of-0.8.md)
- [The nightly job under resets](nightly-under-resets.md)
- [A recorded history of 0.7.0](recorded-history-of-0.7.md)
- [The arguments for open bugs, checked](check-of-open-bugs.md)
- [The leads that were left in files and queries](leads-in-files-and-queries.md)
- [The code, read against what it relies on](dependencies.md)
- [The time that CI takes](ci-time.md)

## Replaced

The code of these is gone. Read them to learn why the design lost.

| Entry | What holds now |
|---|---|
| [Recognising the calls of a program that starts again](reruns.md) | A program [runs at most once](program-steps.md), and [its stored calls go on](finishing-stored-calls.md) |
| [A training call is stored](stored-calls.md) | A program [runs at most once](program-steps.md), and [its stored calls go on](finishing-stored-calls.md) |
| [Restarts compare exactly](exact-reruns.md) | A program [runs at most once](program-steps.md), and [its stored calls go on](finishing-stored-calls.md) |
| [What a retry looks at beside the files that a run read](what-a-retry-looks-at.md) | A program [runs at most once](program-steps.md), and [its stored calls go on](finishing-stored-calls.md) |
| [A lost program keeps its queries' work](kept-work.md) | A program [runs at most once](program-steps.md), and [its stored calls go on](finishing-stored-calls.md) |
| [Flags that say "set up"](set-up-flags.md) | [Changed variables are declared](declared-variables.md) |
| [A simpler rule for such flags, and why it lost](simpler-rules-for-flags.md) | [Changed variables are declared](declared-variables.md) |
| [A missed set-up is found by its values](set-ups-by-their-values.md) | [Changed variables are declared](declared-variables.md) |
| [Ending the harm of flags, parted copies and readable secrets](harm-of-flags-and-copies.md) | [Changed variables are declared](declared-variables.md) |
| [Edits that no code of the loop names](edits-that-libraries-read.md) | [Every difference is an edit](every-difference.md) |
| [The gang finds its own shape](shape.md) | [One rule for leaving a slow machine](leaving-slow-machines.md) |
| [Reading around a slow store](detours.md) | A task waits for the store, unless its node is found sick |
| [One epoch over rows that are sorted by label](sorted-labels.md) | [All rows are scattered](scattering.md) |
| [Keeping the sides of a random split disjoint](random-split.md) | Rows are [split by their values](split-by-values.md) |

## Partly replaced

| Entry | What holds | What is replaced |
|---|---|---|
| [Receipts, and one ledger of writes](receipts.md) | Receipts beside the files | The ledger of writes, by [steps](program-steps.md) |
| [A write says what it put in each folder](slips.md) | Noticing a lost file | Late copies, by [single copies](single-copies.md). Lost partitions, by [their names](named-partitions.md) |
| [A keyed job's log is kept in the backup](job-logs-in-the-backup.md) | The log, and its place | What it records, by [steps](program-steps.md) |
| [A library before libc, under the watch of files](libc-shim.md) | The library | The watch of a retry's files, by [steps](program-steps.md) |
| [Files that lost steps wrote](own-logs.md) | Removing repeated lines | The rest, by [the rule for a loop's files](loop-files.md) |
| [What workers inherit from the program](what-workers-inherit.md) | A call has a copy of the script's variables | Sending all modules' variables, by [declarations](declared-variables.md) |
| [PyTorch: equal models, and the weights of gradients](pytorch.md) | Equal first models, sparse gradients and export | Inferred weights, by [stated ones](stated-weights.md) |
| [The shuffle window: mixing against memory and network](shuffle-window.md) | Windows and buffers | Windows alone by default, by [the scatter](scattering.md) |
| [The shuffle: an index inside each map output, merged on its node](shuffle.md) | The index in each map output | Merging on nodes, by [a second pass](two-pass-shuffle.md) |
| [Files whose columns drift](schema-drift.md) | How types are reconciled | Refusing a file for an unused column, by [reading what is used](reading-what-is-used.md) |
| [A run's record holds its physical plan](physical-plan.md) | The record holds the plan | Resuming every release's runs, by [the last one's](old-runs.md) |
| [The exchange between machines](exchange.md) | Hubs | Their place in the members, by [relays](relays.md) |
| [Relays](relays.md) | Relays | Hubs on spare machines, which [were deleted](spare-hubs-and-replicas.md) |
| [Moving a gang off a slow machine](moving.md) | The guard of files | The trial and the probe, by [replicas](copies.md). When to move, by [one rule](leaving-slow-machines.md) |
| [Second copies of a node's ranks](copies.md) | A replica races its twin | The choice of suspects, by [one rule](leaving-slow-machines.md) |
| [Going on with another size](resizing.md) | Dealing rows to another number of ranks | The rest, by [shared slots](sharing-slots.md) |
| [Retries and priorities](retries-and-priorities.md) | A retry is the same job, and a lower gang saves before it yields | Starting the program again, by [steps](program-steps.md) |
| [Draining a node](draining.md) | Moving rows, checkpoints and gangs | Starting a moved program again, by [steps](program-steps.md) |
