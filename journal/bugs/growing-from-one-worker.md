# Ranks that joined a single worker were its clones

**Found by** an independent check of the gang (a model).

**How it showed.** A run of one worker that was resumed with three had one random stream on all ranks, and counted the first
worker's rows three times.

**Cause.** A rank's own state was found only by comparing the old ranks, and there was one.

**Fix.** Added ranks get new seeds for the generators whose state after set-up differs between the new ranks. After the first
step, the new ranks are compared as old ones would be, and what differs is [tested for scratch](zeroed-buffer-refused-when-growing.md). Refusing every
changed integer was rejected, since that includes counts of steps. State that comes to differ only later, as at an epoch's end, has
[a check of its own](late-count-copied-when-growing.md).

**Test.** `tests/training/test_edited_constants.py`.
