# Retries and priorities

SIGTERM ended `submit` and left its job running, so a scheduler's retry trained a second copy. And the night's job had no way to
get ahead of a gang that filled the cluster. The options were compared by reasoning, tests and the simulator, not by timing.

## What a retry is

| Option | Verdict |
|---|---|
| A new job whose named runs get `resume=True` | Guesses by name: it would resume last night's run after a failure before the first checkpoint, and repeats writes and `dl.once` |
| A new job that inherits the old one's notes and runs | The seed of the global generators, runs' owners and the notes all go by the job's id |
| **The same job, at its next attempt** | All the rules for a lost machine apply, and the program's side needs no new code |

The controller keeps a keyed job's notes after it fails, and opens its failed runs again. Three things assumed that an end is final:

- A node refused an ended job until the next announcement, which can come after the retry's first call. It now refuses by attempt.
- A node deletes a job's scratch folder in the background, where the retry would unpack its program.
- A reopened run prunes its old checkpoint, from which another job may have resumed. The retry is refused while that matters.

The first draft took a run with no checkpoint for a user of its own, and forgot it. The simulator's check of one run for each key
found that in 9 of its first 38 seeds.

A key with other arguments is refused, since a key that lacks its date would otherwise report success every night and train nothing.
Keyed jobs are counted apart from the others, or 200 notebook sessions would make the cluster forget one.

The controller keeps the timeout, and not `submit`, which may be detached or killed.

## Who ends a lower gang

| Option | Verdict |
|---|---|
| The controller aborts it at once | Loses the steps since its checkpoint, or all of a run that cannot save |
| The controller aborts it at its next commit | Checkpoints of a large model are minutes apart, and `checkpoint_every` may be longer |
| **The controller asks, and the driver orders a checkpoint and then ends the generation** | Loses only the steps taken while it is saved. A gang that cannot save is never killed |

The request is repeated twice a second and lapses after two seconds. So nothing is stored, a new leader needs no recovery,
and a higher job that is cancelled withdraws it.

The higher gang reserves nothing until all its slots are there. Freed slots are kept from lower gangs by the order of the queue, and
batch work may use them meanwhile. So the bound on a partial hold is as it was.

A restarting gang takes what is free if `min_workers` allows, which changes its bits. One that has yielded therefore queues as a new gang
does, for its whole size.

Batch work may ask too, because the night begins with preprocessing, and would otherwise never reach its `train`. It must have lacked slots for
2 s, and the lower gang returns only after 3 s of room, so that it does not start and stop between two queries.

In the simulator's `SharedCluster`, a lower gang trains until all higher jobs have finished. A request that is never made is then a failure to progress.
