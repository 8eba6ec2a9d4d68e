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

A second look found seven more programs whose edit passed: a list's `count`, of a new list and of set-up's, a call of `__repr__`, `dict(pairs)`, `del table[key]`, a key of set-up's dict, and a member of set-up's set.
A library's method now gets its owner as it gets its arguments, and a dict gets its keys. The record had nothing at all of a set's members that are objects, and now has a digest of their fields.

## A restart loses a variable

A checkpoint holds only live variables. One that the loop assigns, and that only `pl.sql("select step from last")` reads in the next step, is not live. After a crash it had its value from set-up, and a sum was 52 in place of 55.

A restore puts a stand-in in each dead variable that the loop assigns and the checkpoint lacks, also if it is unbound.

| Rule | Outcome |
|---|---|
| Save all variables | It would save each last batch and its activations |
| Unbind them | The old value is then freed too early or never, which matters for an iterator or a temporary folder that its next assignment closes |
| A stand-in that holds the old value | Chosen. The value lives as long as before, and no checkpoint changes, so those of 0.7.0 are covered |

Each of the two restores covers only its own loop, since the code between the epoch's start and its batches runs again. Cells and globals are always saved. Variables that a tracked name follows are left to the tracker.

## A library reads the frame

A query is handed nothing, so no analysis sees what it reads. It took edited values, values that set-up had made otherwise, and a caller's variable in place of a stand-in.

| Rule | Outcome |
|---|---|
| Watch audit events | Tried. `f_locals` raises none. Polars asks `sys._getframe` only for its own frame, and walks up from there |
| Count every word of a text as a read | On paper: a message with the word "epochs" would refuse more epochs, and a text from a file would still be missed |
| Count all of a frame, once it is read | On paper: Polars and pandas copy all variables, so any query would refuse more epochs |
| Refuse when a doubtful name is looked up | On paper: pandas also looks up each column's name among the variables |
| Withhold the doubtful values | Chosen |

From the loop's start, a member gives the class of frames another `f_locals` (`frame_reads.py`). For a user's function it returns a copy, in which:

- a value that cannot be vouched for is a stand-in, whose use ends the run with the name to pass. So is a caller's variable of that name;
- a small value that a restart has made otherwise is the first again;
- each name is a subclass of `str` that notices a look-up. Later checkpoints hold such a variable, if the loop assigns it.

`unnamed.py` finds the doubts: each difference that `Reach` let pass, all that holds one, and each unrecorded variable or global whose digest differs or is missing. Checkpoints pass them on, since the query may run only after the next resume.
Only a variable that some text spells gets a digest, so a large unused table costs no time. That test can only refuse.

The tests found one more form: a data frame that the loop changes in place comes back as a new object, which a dead second name for it did not follow. Such a variable is now saved.

**Cost.** A step that reads no frame runs no new code. With 15 variables, on a loaded machine, three alternate rounds of 1,000 `pl.sql` calls took 1,331, 1,128 and 1,196 µs of CPU each before, and 1,409, 1,247 and 1,303 after. For pandas' `query` that was 601, 680 and 542, and then 588, 687 and 634.

**What an independent check (a model) then found,** on Python 3.11 to 3.15. Nothing crashed.

| Find | Mend |
|---|---|
| After a resume with more epochs, loguru, pytest or a newer Python's `traceback` ended the run, by looking up a new holder of `args` | A look-up in the frame's own view gives a stand-in. Only one in a copy refuses at once |
| A look at a caller's frame emptied the loop's `locals()`, and `update` did not reach the frame | The view clears nothing, and passes each assignment on |
| pandas looked up a column's name, and that variable, a tensor with a hook, spoilt every checkpoint | A capture that fails is made again without such variables |
| With other workers, a query read rank 0's variable in silence | It gets a stand-in, unless `changed` names it |
| On 3.15 a `for` loop's item had no source, so an edit passed | The iterator takes two places on the stack there |
| A record of 0.7.0 has no digest of a set's members, which counted as an edit | A missing digest is no difference |

A digest of members that are hashed by address was tried too. It refuses the edit, but also a resume whose member differs at each start, and naming the edit cannot apply it.

**Still open.** Silent: a library that reads only `f_globals`, which every log line and warning reads too, an edit of a set's member that is hashed by address, and a test such as `is None` of a stand-in. Refused: a variable that no query had read by the checkpoint, and a name that no text spells.

**Tests.** `tests/training/test_unnamed_reads.py`, `test_queried_variables.py`, `test_frame_readers.py`, and five expected failures in `test_open_bugs.py`.
