# Old records whose newer checkpoint is on nodes that they do not wait for

**Problem.** A restarted leader waits for all but one of the nodes that its records believe alive. If the holders of a
lost commit joined after the records were copied, nobody waits for them, and the run goes on from an older checkpoint.
Reading the code showed worse. That run gets a later generation, and copies were compared by generation first, so a
holder that returned had its step 200 pruned in favour of step 150. And a run's id could be given out twice, so that one
model was pruned in favour of another. Revisions did not catch either, as the old records overtake them.

| Option | Verdict |
|---|---|
| Wait for dead nodes too | For a lone controller, two long-dead nodes would stop every commit after any restart. Unknown nodes are still missed |
| Count commits in the records | Overtaken as soon as the old records commit |
| Refuse noted copies on a node that has no record | A folder that passes to a new id would stop a healthy cluster |
| **Tell every node of each commit, and record what each dead node can have heard** | Chosen |

The reply to a heartbeat carries the revision of the newest commit. A node keeps it with the id under which it heard
it, and writes it at most every 2 s, off the commit's path. When a node is declared dead, its record gets the newest
revision that it can know. No later write raises that, so a node that knows more is proof however late it returns. For a
node with no record the bound is 0. A holder's commit notes count too, as they are durable at once.

**That was not enough.** A directed test then resumed from step 100 in one run. By the logs, a leader had been cut off
while the other two saved step 200, and its log won after the power cut, which came before the witnesses had written what
they had heard. The likely reason that it did not wait: it had taken the silent nodes for dead, and that write, never
acknowledged, was committed with the rest of its log. So three controllers that have lost their quorum, which is rare,
now wait for dead nodes too. The gap between a witness's writes was also 10 s at first.

**The bound must also hold on sound records.** A holder could die and return while a commit's write was under way. It was
told the commit's revision before its return was durable, so after a power cut it knew more than its record allowed, and a
sound controller refused to serve. 100,000 seeds never found that order, which needs three writes queued behind each other.
`tests/simulation/test_directed.py` makes it. Such a node now learns of the commit once its return is durable.

**What is left.** While every node that heard of the commit is away or rolled back, no process knows of it. A node that
holds no copy forgets the last few seconds of commits in a power cut.

**Recovery.** A commit note has a run's id and step, but not its name, terms or job, so the records cannot be rebuilt.
`drumline checkpoints salvage` reads the model from the nodes' folders instead.

## A lone controller that is restored from a backup

What was left above could be provoked by an ordinary restore. Two nodes join after the backup, the first two leave, and
step 50 is acknowledged on the new pair. The backup is put back, and only the first two return. The run resumed at step 10.

| Option | Verdict |
|---|---|
| Wait longer, or for more nodes | The records do not know that the holders exist |
| Ask an operator after every restart | Safe, but no reboot would recover unattended |
| **Ask an operator when the files are not the ones last written** | Chosen |

The database holds the inode and change time of a marker file beside it, which no copy can have. A restore of the
database alone leaves the marker in place, so the last revision is also noted in a file, and the database must not be
behind it. A restore of only the files that differ brings that note back too, but with an old modification time and a new
change time. `tests/control/test_restored_records.py` restores in five such ways. The finding is written into the records,
so a second restart does not clear it.

A snapshot of the whole disk keeps inodes and times. With every witness away, nothing tells it from a restart, so that
case remains. So does a whole folder from before there were markers.
