# A resume re-entered an epoch without its variables

**Found by** an independent check of the gang (a model).

**How it showed.** A run that returned at `max_steps` and was resumed went on in mid-epoch, with a rate computed from the final
step and `enumerate` at 0. One batch could be trained twice.

**Cause.** The final checkpoint had a position in mid-epoch, but only the variables that are live at the head of the epoch loop.
The `enumerate` around the epochs had been freed before the loop's end was noticed.

**Fix.** The loop has one exit, which moves the position to the next epoch, as the manual said. The count of such an `enumerate`
follows from its first count. One that counts steps through a generator cannot be known, so that resume is refused. Lightning
keeps its own counters, and still goes on within the epoch.
That passed over the rest of the epoch, so [the epoch is now taken up](resume-skipped-the-rest-of-an-epoch.md).

**Test.** `tests/training/test_leaving_the_loop.py`.
