# The dashboard showed old or partial facts as current

A user study found these in a browser. Each has a test in `tests/dashboard`.

| Seen | Cause | Mend |
|---|---|---|
| A cancelled run had one last step in the table, and another in the plot | Metrics go to the leader at once, and progress four times a second. A cancel falls between them | An ended run's progress is brought up to its history |
| A program that was killed after 8 s "took 17 s" | A closed connection is no death, so the leader waits 10 s, and it dated the job's end then | The end is dated at the hang-up |
| A paused program's job stayed green | Only runs had `silent_s` | Jobs have it too |
| A `tqdm` bar was no output | A node sends whole lines, and a bar never ends one | The end of an unfinished line is sent after 0.5 s, to be shown and not printed |
| Slow `@dl.remote` tasks were missing | Only the batch engine described its tasks | They are reported as a stage with no total, so `status`, the page and a timeout's stacks all have them |
| A node that was passed over came last | The page never read `trouble`. With over 32 nodes, `status` cut such a node before it looked | Both sort by it |

A running job's log is read whole to find its end, which took 1.5 s for 64 MB, the most that a node keeps. So the page reads it for at most a tenth of the time.

`Result.run` is a field, and so is part of the digest of a function that refers to a result. Leaving it out would let two datasets that each load their own run's model count as the same rows.
