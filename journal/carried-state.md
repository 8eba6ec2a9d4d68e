# State that the loop carries

## The problem

In 0.2.0 a restart brought back only what `fn` had passed to `track` and changed in place. An optimiser that was left
out, a step counter, a rebound array, gradients in mid-accumulation or the `loss` printed below the loop each gave another
model or a crash after one killed member. The generator in `tests/gang/loops` shows how common that is. Of its first 50
programs on 0.2.0, 17 ended with another result and no error, and 15 raised. Of the 18 that agreed, 17 had restarted
from step 0.

## The options

Only the last was built. The others were rejected by argument, and have no figures.

| Option | Why not |
|---|---|
| Warn about untracked state | The result is still wrong |
| Run every step again from 0 | Always right, but a loss then costs the whole run, and the step count falls |
| Save the process image, as CRIU does | It needs privileges, stores the libraries and every constant, ties a checkpoint to one build, and cannot resume an edited `fn` |
| Keep a forked copy of each member | It dies with the machine |
| A callback for each step, with explicit state | It breaks every program, and a closure can still hide state |
| Rewrite `fn` into a state machine | It needs the source of every helper |
| Pickle all locals and assign them again | It stores constants and dead activations, fails on one open file, and cuts the optimiser off from the tracked model |
| **Save how the live variables differ from set-up** | Chosen |

## The design

Every generation runs the same set-up code, so the objects that exist when the epoch loop begins can be named by their
path from a variable. That is the baseline. A snapshot pickles what differs from it, and refers to baseline objects by
path. A restore fills those objects in place, which keeps every alias, also those inside libraries. Constants and open
files need no rule of their own, since they do not differ. Liveness comes from the bytecode, and keeps the last batch and
its activations out. Tracked arrays are referred to, and not stored a second time.

Setting variables cannot move a frame to another instruction, or reach its value stack. So a snapshot checks that the
frames wait where they waited for the epoch's first batch, and that no hidden iterator surrounds that place. If not, the
snapshot moves to the epoch's end. A loader that reads ahead thus gives the right result, and not merely an error. The
price is that one long epoch through a `DataLoader` has no checkpoint before its end. `enumerate` is too common for that,
so its count is written through `ctypes`, after a check that the field holds what `__reduce__` reports.

## What went wrong on the way

- **Restoring too much.** The fault suite puts a random token of each generation into one element of its exchange buffer,
  and keeps the generation in a tuple. Both came back from the older generation, and the membership checker objected.
  Unchanged tuples, and the elements of a NumPy array that the loop never wrote, now belong to set-up.
- **Scratch buffers count as state.** Bytecode cannot tell that an array is overwritten before it is read. The nightly
  model's 42 KB gradient buffer is now stored for each rank. In the nodes' stores, such pieces made a copy of the checkpoint
  wait for every member's node, which the commit scenarios noticed. Gangs under 16 ranks now send them inline.
- **Code above the batch loop runs twice.** With the checkpoint's counter, `if steps >= limit: break` left an epoch that the
  first run had entered. Untracked numbers now have their epoch-start values there. Noting only those one level below a
  variable was not enough: two of about 80 generated programs still stopped.
- **Not restoring in `track`** would make set-up the same in every generation, and was the cleaner rule. It is documented
  behaviour that programs read, so it stays, and arrays that are copies of tracked ones are stored even when unchanged.
- **The check of repeated steps** first sampled all-reduces always. The fault suite's tokens would have set it off, as
  would timings, so it does that only when no array is tracked. Its first tolerance was 0.01% of the values, which a
  small learning rate stays under. It is now 1% of their change since the checkpoint. It compares steps at the same epoch
  and batch, so it does not catch a restart at the wrong batch. The fault suite's row checker covers that.
- The first run of 500 programs had two false alarms. A batch that `islice` left behind had stayed in the next summary.

## Results

`python -m tests.training.loops 0 500`, run in five parts on Python 3.11, found no difference and no error. It killed members
in 419 programs and the driver in 81. In 347 the last generation began from a checkpoint. The rest began at step 0,
because their loop is saved less often, or they had stopped or been killed too early. Sixty more programs, without
PyTorch, agreed on each of Python 3.12, 3.13 and 3.14.

`benchmarks/training/carried_state.py` gives a member's CPU time in microseconds, as the range of three alternating runs
on a busy 32-core host. The models are tracked, with Adam.

| Model | Step, 0.2.0 | Step | Snapshot, 0.2.0 | Snapshot | Three summaries |
|---|---|---|---|---|---|
| 2 small layers | 3.2–3.3 | 3.4–3.7 | 934–1,072 | 2,176–2,518 | 553–610 |
| 100 small layers | 3.2 | 3.5–3.7 | 8,282–9,061 | 18,660–20,509 | 1,532–1,755 |
| 100 MB in 8 layers | 3.1–3.4 | 3.5–3.6 | 20,462–27,238 | 22,519–24,715 | 686–838 |

A snapshot of many small tensors costs twice as much, spread over Python calls for each tensor with no single hot spot.
The default interval stretches to pay for it. With that interval, the share of a member's CPU time spent outside the
loop's body rose from 0.59–0.70% to 1.15–1.20% for 2 layers, and from 1.09–1.13% to 1.21–1.29% for 100 (three runs of
12 s each). A fixed `checkpoint_every` pays the whole difference.

## What the independent check found afterwards

The generator of 500 loops had found no difference, but it shared its authors' blind spots. A reader who knew only the manual wrote
three loops that lost state in silence.

- **A Polars `Series` or `DataFrame` that changed in place.** We had classed everything from Polars as immutable, to avoid pickling a
  large lookup table at each checkpoint. `series[0] += 1` and `frame.extend(...)` are not. The baseline now keeps a `clone`, which shares the
  table's memory, and a table is saved only if it no longer equals that.
- **A `queue.Queue`.** Its locks cannot be pickled, so the whole queue was left out like a log writer. Its attributes are now looked into.
- **A running `hashlib` hash.** Its state cannot be read at all. A hash that has moved is now an obstacle, like a generator, so the loop
  starts from step 0 and says why.

## The check after a resume

The samples described here have since given way to [exact digests](repeated-steps.md).

The summaries first lived only in the driver, so hidden state went unnoticed after `resume=True` and after a submitted
program started again. They cannot lie in the checkpoint itself, since they describe the steps that follow it. Only the
last of these options was built.

| Option | Why not |
|---|---|
| Hold the checkpoint back for three steps | Slow steps would delay every save, and a loss would cost more work |
| A second artifact on the holders | It needs its own copies, fsyncs, commit and pruning |
| **A record of the controller, sent with the commit** | Chosen |

Quick steps have ended before the two holders have answered, so their summaries share the commit's write. Those that come
later are sent after 50 ms, which is what a killed driver can lose. The record covers at most 8 ranks and 12 arrays, because an
all-reduce spreads one rank's difference to the rest. Members do nothing new. With six arrays that are equal on all ranks, the
record takes 6.6 KB for 2 ranks and 7.9 KB for 1,024, and the driver spends 0.15 and 0.57 ms of CPU time on it for each checkpoint
(the least of 50 runs).

A resume may rightly give other steps, since `fn` may be edited. So a difference stops the run only if the digest of `fn`, with
the values that it refers to, is the same. That digest cannot tell `args.resume` from `args.rate`. With another digest the
steps are therefore still compared, and a difference is printed.

The digest also missed a module that `fn` imports in its body, so editing one stopped an honest resume. Searching the bytecode for
imports would miss `importlib`. But every module of the user's reaches the workers through the driver, so the record now holds a
digest of each one that was served. Any edit to one of them, even of a comment, turns the stop into a printed difference.

[The order of sets](set-order.md) and [objects that are not understood](exact-state.md) have pages of their own.
