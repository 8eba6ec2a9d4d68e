# A holder that came after `track`

**Found** by an independent check (a model). After `w = set_up(gang)`, where the helper tracked `w`, a loop of `w = w - step` left `load_checkpoint` with set-up's model, and no error. So did a loop that replaced the dict around a tracked entry.

**Cause.** Only `track` looked for a name's holders. It found the helper's variable, which nothing assigns again, or the entry of that one dict.

**Fix.** Where the loop begins, the name passes to a variable that the loop assigns, in two cases.

- All its holders are variables of calls that have returned. The heir holds the object, and two of these are true of it: it has the tracked name, the code reads it again, and nothing else holds the object.
- Its only holder is an entry or attribute of a container, which only that variable holds. The entry is then read through the variable.

**Rejected on paper:** taking every holder at the loop's start. With `best = w` above a loop that updates `w` in place, that would refuse a program that works, or save `best`.

**Checkpoints of 0.7.0** hold the stale tracked state and the right variable. One with six such names resumed to a straight run's values. It prints the notice that a repeated step gave other tracked values, which is true.

**Still open:** the forms in [known issues](../../docs/known-issues.md), where no single variable is known to be the heir.

**Tests.** `tests/training/test_rebound_names.py`.
