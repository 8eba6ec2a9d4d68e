# A restart forgot what only a new run's set-up had put into tracked state

**Found by** an independent check of programs that follow the manual of 0.4.0 (a model).

**How it showed.** `gang.track(stats=stats)`, and then `if gang.step == 0: stats.update(mean=...)`. After one killed member, the result
and the checkpoint had the placeholders, without a word. 0.4.0 had the figures.

**Cause.** Since [the baseline is taken at the loop](set-up-below-track.md), such a value is a constant, which each set-up must make again.

**Fix.** `track` notes what each container and instance in the object holds. If set-up reads `gang.step` or `gang.generation`, the
checkpoint keeps what it has assigned there by the time the loop begins. A later set-up that leaves such a place as `track` found it gets
that value, before the baseline is taken. One that assigns it keeps its own, so an edit still takes effect. Older objects are named by
their paths, so an optimiser that was loaded keeps the model's parameters. New parameters, functions and files are left out, since a copy
would not be the one in use.

Letting tracked state win in every restart was rejected, since it would not mend a resume or a resize. The baseline of 0.4.0 for each
set-up that reads the step was rejected too: a `print` of it would have undone every edit below `track`.

**Cost.** One more walk of the tracked objects in set-up, and a new optional entry in `set_up`. A program that reads the step stores those
values with each checkpoint, as 0.4.0 did.

**Still open.** An assignment of the very object that `track` saw, such as `False` or 1, leaves no trace. So in such a program an edit
back to the placeholder, or a deleted assignment, is passed over, as in 0.4.0, and the resume names it. So is such a value that a restart computes, as in `max(0, 6 - gang.step)`, with no notice, and a cache that only the new run filled outlives an edit. A resize is refused for a bool or an integer that rank 0 had not assigned, since an independent check (a model) showed that it kept the old size's roles. Refusing all of them was tried and undone: it hit `if gang.step == 0: model.eval()`. So what all ranks assigned only at the old size stays, with a notice, as in 0.4.0. A set-up that tells a new run by
something else, such as a file, gets nothing back.

**Test.** `tests/training/test_first_set_up.py` and `tests/formats/test_assignments.py`.
