# A resize replaced what set-up had drawn

**Found by** an independent check (a model), with frozen random features: `gang.broadcast(np.random.default_rng().normal(...))`.

**Cause.** In a resume with other `workers`, each difference in set-up was taken to come from the size. So trained weights went on with other features,
without a message, although a plain restart brings the first ones back. No repeated step could show it, since the batches change too.

**Fix.** If a value that the loop reads differs, is equal on all new ranks and has kept its form, the gang starts once more. What differs again is
not explained by the size, and gets its first value. One that is too large to have been kept is refused by name.

The message about rank 0's state also named values that each rank makes above its batch loop, and in fact kept. It now leaves those out.

**Tests.** `test_what_set_up_drew_for_all_ranks_comes_back`, and the two after it.
