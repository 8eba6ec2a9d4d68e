# What a restarted leader may answer

**Problem.** Two faults pulled in opposite directions. A lone controller whose disk was rolled back served an older step, because it did not wait for nodes
that its records called dead. And one that had merely restarted while two nodes lost power refused every commit, so a healthy run never saved again. There was
one switch, "the records are current", and it guarded both reads and saves.

| Option | Verdict |
|---|---|
| Wait for dead nodes too, with the one switch | Mends the first and makes the second far worse: two long-dead nodes would stop all work after any reboot. That is why `old-records.md` rejected it |
| Let a node that has run on through the restart vouch for the records | Wrong: it may have been cut off in the lost history, and looks the same |
| Confirm a commit only if it overlaps the last set of live nodes | Sound, but a cluster that loses half of its nodes could not save |
| **Ask of each request whether newer records could answer it differently** | Chosen |

`control/vouching.py` has the rule. A job whose recorded attempt attaches again has been alive throughout, and a job that began under this leader has no past.
Their saves, restarts and own runs pass. Only a name from before, a key, and a job that must start again can go back on something, and only those wait.
Checkpoints that this leader has committed prune their predecessors and get third copies, or the nodes' disks would fill during the doubt.

**A wrong first guess.** At first a job that had attached again could also restart its gang freely. Two of the simulation's first 1,000 seeds then resumed behind a
saved step. A driver is a witness only if it is asked: its request now carries the newest step that it knows, and waits if the records have less. Its word
does not carry over to the job's next attempt, or to others who load the run, until it has saved under this leader.
The simulation rolls back only disks that believe every node alive. With that restriction lifted and rollbacks four times as frequent, 4,000 seeds passed.

**The backup is a second witness.** A finished run or key is in it before anyone hears that it has finished. So once it has been listed, names of finished
runs and new keys pass, and a nightly job with a backup is not stopped by two forgotten dead nodes. Conversely, until it has been listed those answers wait
even if every node has reported, since nodes that joined after the snapshot are not waited for. The 10 s after which a leader used to go on without it are gone.

**What it costs.** New jobs and runs may take ids that a lost history had given. A node that returns with such a run is recognised by its revisions, as before,
and nothing on it is deleted. For the backup that was not enough: a copy of the lost `r3` would have been replaced by a new `r3` with a higher step. The record
now keeps the count of runs from when the listing was first needed, and a copy above it refuses the backup.

Saves also pass while records wait for `confirm-records`. If the operator then puts a newer folder back, that one lacks those saves and is refused. It takes
a wrong folder that knows the running generation and lacks no commit, which we judged rarer than a right folder that was moved during a run.

**Left.** Nodes that joined after the snapshot, are all away, and saved steps that no backup has: no process that answers knows of them.
