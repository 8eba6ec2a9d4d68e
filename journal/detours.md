# Reading around a slow store

**Detours are deleted. Their last commit is 49438fbc.** They never ran on real machines. In the simulator they saved 2 to 5 s of about 115, and 19 if the machine was robbed only in the tail. The tails at 40 TB were 50 s of a night of 20 hours.

## The problem

[At 40 TB](where-the-time-goes.md), about 50 s of preprocessing were tails in which many tasks read from one machine whose host stole its time. That machine fell behind with its buckets, so all free slots helped with them, and all read from its store.
Their backups read the same store. And they seldom counted as late: a stage's usual time is the median of its last 31 tasks, which in a tail have all waited too.

## Options

| Option | Verdict |
|---|---|
| Give a robbed machine fewer bytes to hold | Not built. Spells last 10 to 60 s, and the last predicts the next poorly |
| Second copies of everything | A calm run has none, and at 40 TB no room. Where there are some, they now stand in |
| Count its outputs as lost | Not built. Running readers would begin again on a false alarm, and a user's function would run again without a fault |
| **Make the inputs again on idle slots, keep the old as second copies, and then race the readers** | Chosen |

A store is blamed once tasks on two other nodes are late, each with half of its input there. An input is made again only in one step, without a user's function, and once. If it comes back different, it is dropped.

## In the simulator

`RobbedNight` in `tests/simulation/shuffles.py` slows one of 50 machines by 3.5 times from some moment on, and has its readers share what the real one sent. With 232 maps of 2 s, a clean night takes 87.5 s. These are the medians and the worst of five seeds.

| Robbed from | Before | With detours | Splits made again, of 4,814 |
|---|---|---|---|
| 65 s, in the tail | 113, 120 | 94, 97 | 29 |
| 50 s | 113, 134 | 108, 122 | 21 to 29 |
| 30 s | 118, 164 | 116, 142 | 22 to 44 |

The first version went by the usual rule for late tasks, and in two of eight runs never fired. Timelines showed a median of 13 s for tasks of 1.5 s. A task is now late at 2.5 times the lowest median that its stage has had.
None of this has run on real machines.

## What is in the way

A machine that is robbed early holds up the splits, each of which has only a sliver of its input there. The scheduler cannot tell which of their holders they wait for. Readers would have to say so, and its maps would take two steps to make again.
The history's tail read segments that a user's function had made, so it gains only where those have second copies.
