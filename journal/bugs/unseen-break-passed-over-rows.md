# A resume passed over rows after `next`, `zip` or a held iterator

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** A run that stopped in mid-epoch was resumed with the next epoch, with only a notice. 0.4.0 had trained on the remaining rows.

**Cause.** An epoch was taken up only from a snapshot at its `break`. There is none if that `break` frees no iterator, or if a `zip` or
`map` hides its progress.

**Fix.** Such a resume starts at the same batch from the final state, as 0.4.0 did, but no longer trains the batch in hand twice. A
`return` past a held `enumerate` gets the exact snapshot. The rest of the epoch is otherwise an epoch of its own, whose counts
begin again, so a rate that comes from such a count is not that of one longer run. The resume says so. If no batch is left, the epoch is over.
 Restoring the epoch's
variables as well was rejected: the code below the batch loop has already used them, as in `total /= count`, and
`zip(range(step, limit), batches)` needs the final `step`. Training the epoch again from its start would take the step count
below a saved one. A cap such as `islice(batches, n)` that ends the run's first epoch looks like a limit, unless `n` is a literal.

**Test.** `tests/training/test_higher_limits.py`. The epoch's own counts are in `test_open_bugs.py`.
