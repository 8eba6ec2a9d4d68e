# A tracked name that the loop only assigns

**Found** while mending [a related bug](bytecode-decides-what-the-loop-reads.md).

A loop tracked `best`, assigned it a new array in one step, and never read it. After a restart, `load_checkpoint` gave set-up's array, with no error.

**Cause.** A restore does not load a rebound name into its first object, since the new object comes with the variables. But a checkpoint held only the variables that the code reads again, and here only the tracker read it.

**Fix.** A checkpoint also holds each variable that has given a tracked name its new object. The arrays are stored once, as before. Counting all such variables as live was rejected on paper: it would add them to the record of set-up, which older checkpoints lack.

**Checkpoints of 0.7.0** lack the variable, but have its state, from which a restore makes the object again. An array that another variable shares is that same array. Otherwise, if the state equals other state of the loop, the checkpoint cannot tell `best = weights` from `best = weights.copy()`. Then the resume is refused until `changed` names it as a copy.

**Tests.** The last two in `tests/training/test_unnamed_reads.py`, and `tests/formats/test_assigned_only.py` with disks that 0.7.0 wrote.

## A variable that lets go

An independent check (a model) ran 24 shapes of loop with a restart, with a resume and with neither, and found two more forms.

- After `del best` or `best = None`, the name keeps its last object, but no variable carried that. So a restore gave it set-up's. A checkpoint now holds such an object by itself, and None for a dead variable that has let go.
- A name that was tracked inside the loop finds its variables anew after a restore, by what they hold. One that no code reads was not saved, so later assignments were missed. It is now saved.

**Still open.** If no variable or attribute holds such a late name's object at the checkpoint, nothing is followed after a restore. To mend that, a checkpoint would have to say where the holders are.

**Tests.** `tests/training/test_rebound_names.py`.
