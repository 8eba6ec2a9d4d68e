# A constant beside a counter kept its old value

**Found by** an independent check of the gang (a model).

**How it showed.** After a resize, `args.world_size` was still 4 on 3 workers, because the loop counted `args.global_step`. An
edited rate was ignored in the same way, in a `Namespace`, a list, a dict with a new key, or tracked state.

**Cause.** Such containers were saved whole, and a finished run's tracked state overrode everything.

**Fix.** A checkpoint says which entries and plain attributes the loop left alone, and those come from set-up. A `Namespace` is
looked into. For tracked state, the checkpoint holds the plain values that set-up made, and an entry that still equals its own is
replaced by today's. Looking into every library object was rejected, since many hold handles of the process. This needs checkpoint
format 4.
A check of the fix (a model) found two faults in its first form. A list that set-up reloaded was doubled, so a list of another
length now stays as it was saved. A tracked table of codes was replaced under the saved weights, so one whose values have changed
places stays too, and each other change is printed.

**Test.** `tests/training/test_edited_constants.py` and `tests/formats/test_constants.py`.
