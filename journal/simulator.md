# The seeded simulator, and what it found

## What it is

`python -m tests.simulation --seeds 100000` runs the production controller, the node's lease table and the
store's budget. `--replay SEED` prints every input and effect. Nodes' disks, drivers and the records are models. This entry describes
its first version. Since 0.3.0 it also drives the production code of placement, a gang's generations and its moves.
Each seed has one to five nodes and jobs, and up to 14 faults in 7.5 simulated seconds: kills, power cuts,
pauses, wiped disks, corrupt copies, cut and stalled links, cancellations, leader restarts, a replaced leader
that wakes, and old disks under one controller or under three. Requests are late and are repeated. Then the faults stop, and every
job must finish, with three copies of each checkpoint and no lease or older copy left.

Links are ordered and lose messages only by being cut, as TCP does. Dropping single messages would have tested
a network that Drumline never sees. The checkers read only messages, written records and the model nodes,
except that a reservation is seen through status. `test_seeds.py` plants 18 defects, and each must be caught
by the checker named for it.

## What it found

| Seen in | Defect | Fix |
|---|---|---|
| 1 of the first 20,000 | A replaced leader that did not know it yet told drivers "no such job", and they exited. Reads of checkpoints were already behind a write; refusals were not | Every refusal waits for a write, which a replaced leader cannot make |
| Seeds 55042, 66415 | **Data loss.** On an old disk, a job was ended before any node reported. Its run then counted as over with no checkpoint, so a node's newer saved checkpoint was pruned instead of proving the disk old. The revision check missed it, since the old disk's own writes had overtaken it | A noted copy is proof unless its checkpoint was deleted on purpose |
| Seed 99822 | `CopyLost` arrived between a node's `Register` and the write that completes it. The older report then put the copy back, and it was never replaced | A node's news waits until its report is applied |
| Seed 28385 | A node was sent a copy before its rejoining was durable, and a power cut lost that write. The node then knew a revision newer than its recorded death, so the next leader took its own sound disk for an old one, and served nothing | Copies go only to nodes whose `Register` has been answered |

Three of these five seeds lay beyond the first 50,000, so the 1,000 in CI are no substitute for the long run.

## Where the simulator itself was wrong

- The planted defect "do not wait for nodes after a restart" went uncaught in 2,000 seeds: an old disk never
  met nodes that were slow to return. That fault was added, with more jobs and faults for each seed.
- The model repeated a `Submit` that had been refused, after sending a new one, and so made two jobs of one
  name. A real client does not, so now only accepted ones are repeated.
- The model node did not expect `DriverEnded` to be refused after it was declared dead. The real one does.
- After a refused final commit, the model trained one more step and sent another. In 4 of 100,000 seeds a
  late repeat of the first was then accepted, and the model could not finish a run that had finished. The real saver
  sends the same bundle again, which the controller acknowledges, and now so does the model.

## Not covered

`resume=True`, deleting checkpoints and removing nodes have only hand-written tests. The budget is driven on
its own, not by the simulated jobs. A seed loses at most one disk. After an old controller disk, only the
resume and pruning checkers apply, since the controller may rightly refuse to serve.
