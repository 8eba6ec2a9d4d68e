# A resume after a limit of steps passed over rows

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** A run that returned at `max_steps` and was resumed with a higher limit trained on 480 of 600 rows, without a
word. 0.4.0 had trained on all.

**Cause.** The fix for [a resume that lacked its epoch's variables](resume-after-leaving-an-epoch.md) moved the final position to
the next epoch.

**Fix.** When `break` or `return` closes the batches, the member takes a snapshot as if the loop had stayed, and the final
checkpoint holds it beside the final state. A resume starts from it. Whether the batch in hand was trained follows from whether
the code has read it and made its collective call. An epoch that is cut at the same batch as the last one is over, and costs no
snapshot. Only a `for` loop now holds the batches' generator, so a variable that holds the batches no longer hides a `break`. A
batch loop with a `break` or `return` copies its state at the start of every epoch, however short. Going on without that state was
tried: a limit that was passed to a helper then kept its old value. Going back to the epoch's start was rejected, since it trains
saved steps again under an edited function.

A generator around the batches is watched by a weak reference, since freeing it does not always close them. A `break` that is
not seen has [its own way](unseen-break-passed-over-rows.md), and so have [flags](higher-limit-ended-early.md).

**Test.** `tests/training/test_step_limits.py`.
