# A run's history

## The problem

In 0.2.0 each member sent its latest reported values five times a second, and the leading controller sampled those
into its memory. A user who came back in the morning found no curve after `down` and `up`, or after a change of leader.
Which steps had a point depended on the clock, and a NaN was left out of the plot, so the last good value stood in its place.

## Where to keep it

Only the last of these was built. The others were set aside on paper, without measurements.

| Option | Why not, or why |
|---|---|
| In the checkpoint | A restart would rewind it for free. But a failed run would lose the steps after its last checkpoint, which explain the failure, and a run without a checkpoint would have nothing |
| The whole history in one record, at each commit | 32 names of 1,000 points take about 400 KB, twice a second, through etcd |
| One record on a timer | If the program and the controller go together, a resumed run has a gap before its checkpoint |
| A log of changes in the records | A commit adds only the points since the last one. After 60 changes, and at the end, the log becomes one record |

The driver owns the history, and sends the controller each change as "replace everything from this step on". A rewind,
new points and a whole copy for a new leader are all that one message, and it is also the stored form. Members send
their numbers before each snapshot, and the driver passes them on before the commit, over the same connection. So the
steps up to a saved checkpoint are stored with it.

## Thinning

The old rule dropped every other point when there were too many, so the result depended on when messages came. The new
rule keeps the first point of every 2^k steps, and the newest. Cutting such a series at a checkpoint and replaying gives
the points of a run without faults, which a test checks with random restarts and message sizes. Means over each interval
would be smoother, but they would be numbers that nobody reported, and could not be cut at a checkpoint.

## What it costs a step

Every step's values are now sent, as packed floats that the driver decodes only for the lowest rank of each name.
One rank ran 40 epochs of 20,000 one-row steps, and in every other epoch reported two numbers in each step. The figure is
the difference in thread CPU time for a step between the best epoch of each kind, on a busy shared host.

| | Three alternating runs |
|---|---|
| 0.2.0 | 0.36, 0.32 and 0.38 µs |
| With the history | 0.68, 0.45 and 0.61 µs |

So two numbers cost about 0.2 µs more than before. A step that reports nothing runs no new code.

## The wrong rank

An exception on rank 2 was blamed on another rank. The traceback was right, and the error was in the events. The driver
ended all members and only then failed the run, so the controller aborted the generation for whichever lease it first
heard had ended. Now the driver aborts the generation, with the cause, before it ends any member.

`down` had a like cause. It stops the controller first, so nothing is recorded then. At the next `up` the controller met
nodes that it believed alive in new processes, and logged deaths. It cannot tell that from a power loss, so a node that is
told to end leaves a marker, and mentions it when it next registers.

## What is still missing

When one rank raises, the others are ended while they wait in a collective, with up to 0.2 s of numbers unsent. In one
trial rank 2 raised at step 180, and rank 0's curve ended at step 166. Sending at every step would close the gap, at the
price of a system call in each step.
