# Bytecode decides what the loop reads

**Partly mended. Found by** an independent check (a model).

Two analyses take a value that the loop's code does not name to be unread. Both then decide a result, though such a test may only refuse or cost time.

## A resume accepts an edit

`Reach` lets a changed value pass without `changed=`. Of ten programs that ran, each with one value edited from 1 to 5, seven went on with the new value and no message:

- `case Huber(d)`, which reads a dataclass's field by its position;
- `a == b`, and `f"{config}"` as a seed, which call methods that `dataclasses` wrote;
- pandas' `@cut` and `@args.cut`, in three forms, and `pl.sql("select x from lookup")`, which read the caller's frame.

| Rule | Outcome |
|---|---|
| Refuse every difference that is not named | Tried. It mends the dataclasses. But `train.py --resume` after a failure is refused for `args.resume`, and more epochs need `changed=` with each name that holds the number. Nor would it see `lookup`, which no record holds |
| The same, but pass values that equal the old and new limit | [Was silently wrong](../loop-contract.md) for a loop that treats its last epoch specially |
| Give unread values their first value | An edit that the loop does read is then ignored in silence, and the code below the loop gets old paths |
| Teach the analysis these forms | The next library has another |
| Count each instruction as reading its operands whole, unless it is known not to | Chosen. `HandedOver` had taken only calls for escapes, and any instruction that it did not know for harmless. Now a doubt refuses, also for an instruction of a later Python |

That mends patterns, comparisons, formats and hashes. Its cost is that a loop which formats all of `args` needs `args.resume` named, as one that prints it already did.

**Still open:** a library that reads the caller's frame is handed nothing, so no escape shows. Any call may do that, and counting all of a frame would refuse `args.resume` again. A sound rule must observe the read, or have the program state its limits and its `resume` flag apart from its settings.

## A restart loses a variable

A checkpoint holds only live variables. One that the loop assigns, and that only `pl.sql("select step from last")` reads in the next step, is not live. After a crash it had its value from set-up, and a sum was 52 in place of 55.

Now a restore puts a stand-in in each dead variable that the loop assigns, so the read fails. That makes the run fail where it should go on, which is still a known issue.

| Rule | Outcome |
|---|---|
| Save all variables | It would save each last batch and its activations |
| Unbind them | The old value is then freed too early or never, which matters for an iterator or a temporary folder that its next assignment closes |
| A stand-in that holds the old value | Chosen. The value lives as long as before, and no checkpoint changes, so those of 0.7.0 are covered |

Each of the two restores covers only its own loop, since the code between the epoch's start and its batches runs again. Cells and globals are always saved. Variables that a tracked name follows are left to the tracker.
`pl.sql` passes over the stand-in, so it can still find a global or a caller's frame of the same name.

**Tests.** `tests/training/test_unnamed_reads.py`, and two expected failures in `tests/training/test_open_bugs.py`.
