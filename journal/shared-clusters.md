# Sharing a cluster: growth, libraries, Slurm and Kubernetes

An independent check (a model) tried 0.5.0 as a platform. A job with another scikit-learn was refused, a gang of six on four slots was refused despite its
`queue_timeout`, and `submit` failed without a node. All times here are from one host under a load of 40 to 120.

## Growth

A gang waits for new nodes exactly if it has a `queue_timeout`. Waiting always would turn a mistyped `workers` into a hang.

It waits before its run is opened, by asking again. A ticket in the gang queue was the other choice, but a run asks for its ticket only once its first rows
are near. It would have preprocessed on the small cluster, and fixed its slots for `memory=` by nodes that were not there. The wish is not stored: it is repeated
twice a second and lapses after five, so neither a new leader nor a killed `submit` needs any handling.

"Could leave" is one set, not a mark on each node. Each of a checkpoint's three holders could leave alone, and an autoscaler would remove all three.

Batch work asks for at most the cluster's slots, so it never shows as unmet. The manifests aim at 7 of 8 slots, which grows a full cluster.

## Libraries

| Choice | Why not the other |
|---|---|
| The list goes in front of the node's environment | A closed one would need Drumline's own build, which is on no index, and all its dependencies for a list of one small library |
| The lock is a `pylock.toml` | Pinned lines still need the index's settings on each node, and without hashes a rebuilt wheel of the same version would meet a stale cache. 18 libraries take 12.5 KB, before compression |
| A retry locks again, preferring the old versions | Keeping the old lock while the file's text is equal would miss a change behind `-r`, or a mended wheel |
| The program goes on once one node has built it | Waiting for all lets one sick node hold the job. With one node of three unable to build, tasks, a query and three gangs all finished, and that node was shunned |
| Three failed builds fail a submitted job | The path for other failed starts marks the node as troubled for every job, and tries for 300 s |

With scikit-learn 1.6.1 cached, a small job took 4.3 to 4.5 s against 2.1 to 2.4 s without a list. The cause was the new warm parent, and reading the environment's
versions for each job. Nodes now keep both, the parents for their last two environments. It then took 2.8 to 3.4 s against 2.1 to 2.3 s. Nearly all of the rest comes before the
program's first line, where the lock asks the index. Locking offline first was not tried, since "the newest" would then depend on a cache.

A job with no list is still refused if any node's libraries differ. Placing it only on the nodes that agree would need a filter in every pool and in the gang queue.

## Slurm

Slurm sends SIGTERM to every process of a job at once. Nodes would drain and end while the controller still needed them for its last copy. So there they end only
when their standard input closes, and the controller has the signal blocked. Although `srun` says "forcing job termination", its tasks were seen to live on for 12 s.

The first version had nodes ignore SIGTERM wholly. A program whose handler exits with 0 would then have counted as finished, its key would have reached the backup,
and the requeued job would have done nothing. A node that has had the signal now reports no program's end.

No key is made from the job's id. Slurm's ids begin again if its state is lost, and a finished key would then skip a night with exit code 0.

## Kubernetes

Nothing had to change for addresses that move. A trial also had names that resolved only 8 s after their process began, and killed all three controllers
together, and the cluster formed each time. Readiness asks the leader, since an open port would let an update stop a second controller before the first has rejoined.
