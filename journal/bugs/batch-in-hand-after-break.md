# A batch stayed in hand after `break`

**Found by** an independent check of the gang (a model).

**How it showed.** Work below the loop counted as a stall, a report after `break` vanished in a restart, and a half-read
validation pass misweighted all later gradients. `len(epoch.batches(n))` also raised once the batches had been read.

**Cause.** Three loose fields said which batch was in hand, and only a generator's normal end put them right. The epoch held its
generator, so `break` did not close it.

**Fix.** The epoch refers to its generator weakly. The training batch and each validation pass have their own entry, from which
`batch_rows` follows. Taking a training batch, or ending an epoch or the loop, ends every validation pass. `len` no longer counts
as reading. It costs nothing.
At first a batch from `next(epoch.batches(n))` lost its weight, since its generator was closed at once. Only a `for` loop now
gives its batch up, and the weight lasts until the next batch or epoch.

**Test.** `tests/training/test_leaving_the_loop.py`.
