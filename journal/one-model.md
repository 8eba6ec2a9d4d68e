# Ranks hold one model

## The problem

`load_checkpoint` and `init_from` give rank 0's state, and nothing checked that the other ranks agreed. Three small programs exited with 0 and a wrong model.

- `np.random.randn` gave each rank its own first weights. Equal updates kept them apart for good, so only their mean fitted the data.
- `ReduceLROnPlateau` followed each rank's own validation loss.
- A backbone that was frozen when DDP wrapped the model, and trained later, was never averaged.

The new check also stopped one of our own generated loops. It froze a layer that still had a gradient, which `average_gradients` passes over and
the optimiser applies. The comparison with a clean run had never noticed, since both runs drifted alike.

## At the start

| Option | Why not |
|---|---|
| Seed NumPy alike on all ranks during set-up, as for PyTorch | It changes the numbers of programs that work, and misses weights from a rank's own rows |
| Give every rank the floats of rank 0 | It would silently turn an ensemble, or a rank's own statistics, into something else |
| **Refuse, unless `track_per_rank` has named them** | Chosen |

A second method was preferred to a keyword of `track`, whose keywords are the user's names, and to a wrapper, which would stand between the user and the object.

Single floats count too, since a small model may be a dict of numbers. One that lies between the member's start and now, on the wall clock or the
monotonic one, is a time and may differ. Integers may differ: they are usually ids and counts.

`average_gradients` is documented to give all ranks the parameters of rank 0, so a refusal at the start would break programs that follow the manual. If
`drumline.torch` is loaded, parameters that begin apart are refused only once they have changed and still differ, or at the loop's end.

## Drift

Parameters are compared in each snapshot, so a model that has drifted is never saved. The digest travels in the snapshot's own `all_gather`, and names are
exchanged only after a mismatch. Comparing in every step would cost a pass over the parameters, and would only stop the run a checkpoint sooner. The
last digest is taken where the loop ends, since code below it may rightly change the model on rank 0 alone.

Ranks on different kinds of processor drift by rounding, and stay apart after a restart on one kind. So a checkpoint says whether its ranks have always
rounded alike, and the check is off for a run whose ranks have not. Checkpoints of earlier releases lack that flag, so their runs resume as they would have.

[Repeated steps](repeated-steps.md#cost) has the cost of both checks.
