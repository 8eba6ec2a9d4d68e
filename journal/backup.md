# A backup that outlives the cluster

Checkpoints were on three nodes, and their names in the controller's records. A team that rebuilds its cluster lost
last night's model, and with it the warm start and the gate. `checkpoints export` kept only rank 0's tracked state, which cannot be resumed.

## Who copies

| Option | Why not, or why |
|---|---|
| The driver | A cancelled or killed program copies nothing, every program would need the keys, and `checkpoints delete` has no driver |
| A holder node | All 300 machines would need the keys and the mount, and botocore in their memory |
| A thread of the controller | `control` may not import the S3 client, and a thread that hangs on a mount or holds the interpreter would delay heartbeats |
| **A child process of each controller** | It is an ordinary client of the leader and the nodes. It talks only to its own controller, so only the leader's works |

The price is that all bytes pass through one host, one copy at a time. The decisions stay in the controller's state machine, which
sees only listings. It never believes that a copy was made: the next listing must show it. So a new leader needs no record of the
backup, and a lost or shortened file is noticed and written again by the same rule.

## Never an older over a newer

Conditional writes would let one `latest` file be swapped safely, but the S3 client has none and compatible stores differ. Instead nothing is overwritten.
Each try has its own folder, whose name gives its order, and a late writer only adds something that sorts lower. Parts are not shared between copies,
although that would spare sending unchanged ones: with sharing, a paused agent's deletion could take a part from a newer copy.

Run ids are kept across clusters, so their order, the artifacts and `Checkpoint.run` need no translation. Two clusters could then give one id twice. Each therefore
writes a numbered claim, and the older one stops. A claim at the first write would let a second cluster read harmlessly, but it would
then go on from names that had changed since it read them.

A wrong guess: a run's state was taken to move only forwards. A retry with a key reopens a failed run, and the backup would have seemed ahead of the records. Only generation and step are compared.

## What a name means

A new cluster takes the runs' records at once, and the existing rules choose among them. Checkpoints are fetched at first use, or a rebuild would wait for every
name. A run with no checkpoint is recorded too. Without it, `resume=True` would continue last night's run where the live cluster refuses. A test
drives 60 random histories, with deletions and rebuilds, and compares the three answers of old and new clusters.

A damaged copy is an error. Falling back on the run before would start tonight from the wrong model without a word.

At first the description was the only sign that a copy had been completed, so removing it did fall back. Each copy now has a receipt too, outside its folder, so the loss of any one file or
of the whole folder is refused by name. A mark on *unfinished* copies was the other choice. It misses a lost folder, and a late writer's packs in a folder that was just deleted would look like damage.

## A running run

Its checkpoint is pruned as soon as the next is saved, about a second later. Holding back all pruning would pile up a checkpoint a second during a slow upload. So
the order to prune names one artifact to spare.

## At a job's end

`train` waits, and not the job's end. The program can then publish only what is in the backup, and gets an exception that it can act on. If the backup fails for five minutes, `train` raises.
It also waits before it raises the function's own error, since a program may catch that and finish.
Finishing with a warning would make exit code 0 mean two things, and waiting for ever would hide the outage from the scheduler. The run is safe on the cluster meanwhile, so the retry costs nothing.

## What it costs

Two ranks, 200 MB of state, 1,500 steps with a 2 ms sleep, three nodes and a folder on one busy host. The runs alternate.

| | Without | With |
|---|---|---|
| Median step, ms | 2.47, 2.42, 2.26 | 2.43, 2.37, 2.36 |
| From the function's end to the return of `train`, s | 0.19, 0.19, 0.14 | 1.50, 1.35, 1.42 |

On a new cluster, the first `load_checkpoint` took 2.3 s and the second 0.9 s, in one try. S3 has been tested only against the tests' own server.
