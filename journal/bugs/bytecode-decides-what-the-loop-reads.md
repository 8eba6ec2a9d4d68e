# Bytecode decides what the loop reads

**Open. Found by** an independent check (a model).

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

A sound rule must observe the read, or have the program state its limits and its `resume` flag apart from its settings. Neither is built.

## A restart loses a variable

A checkpoint holds only live variables. One that the loop assigns, and that only `pl.sql("select step from last")` reads in the next step, is not live. After a crash it had its value from set-up, and a sum was 52 in place of 55.

Saving all variables would save each last batch and its activations. A restore could instead unbind the dead variables that the loop assigns, so that the query fails. That is untried: `operands.unbind` never frees the value, which matters for an iterator that is closed by its next assignment.

**Tests.** Both are expected failures in `tests/training/test_open_bugs.py`.
