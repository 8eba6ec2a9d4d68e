# A value of set-up is its first one, or is declared

## The problem

Set-up runs again at each start. 0.7.0 put back first values, but kept new ones that *looked like* they described one start: a number near a clock reading, a text that differed by
the generation, a name from a list of credentials, a path in a temporary folder, a library's object with an unsteady pickle. Each look gave a silent wrong answer:
a version count that rose with the generation, an unseeded estimator, a large frame that set-up drew. The settings of PyTorch were in three lists, and none was compared at a resume.

## The options

| Option | Result |
|---|---|
| Follow `gang.generation` through the bytecode more closely | Tried for 0.7.0. Any call may keep its argument, so a gap always remained |
| Keep every new value | A restart's bits would depend on the restart |
| **First values, and `gang.per_process` for the rest** | Chosen. The nightly job and the examples need no declaration |

## What follows from it

- **Names begin at a variable.** `changed` matches any part of a dotted name, which is safe there, since the user has seen the list. `per_process("path")` must not cover `dataset.path` unseen.
  A declared node is made exempt in the record, so its other names are covered too, and a declaration can be added at a resume.
- **Clocks.** A first `time.monotonic()` means nothing on another machine, so the steady clocks get an offset there. Drumline and the standard library read the plain clock: they have timers
  running, which a jump of days would fire or stall. On the same machine nothing is wrapped.
- **Handles.** A process's id, an address or a descriptor is still known by its look, but that now only refuses.
- **Frames.** A frame's pickle depends on its chunks, so equal frames differed. The record now also has a hash of the rows. It is a second field, so that records of 0.7.0 still compare.
- **Large values** that cannot come back stop the run if any code from the loop on can read them, also below the loop. An array passes only if all of it is unwritten: a few unwritten bytes used to excuse drawn data.
- **Settings** are beside the record, not in it. In it, their texts would have needed the old token for every resume on a rebuilt cluster.
  A checkpoint of 0.7.0 does not say what its loop did to the settings that are new in the table, so a restore from one leaves those alone.
- **Other `workers`.** No test of an array's values tells weights from a rank's own sum. So tracked arrays are named like any count, and the question comes at the start.

## What was lost

An undeclared credential keeps its first value. A resume whose loop reads a clock reading of set-up starts twice, to see that it is no edit. A large dict in another order is refused.
