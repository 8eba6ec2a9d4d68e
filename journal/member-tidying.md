# What a member's step costs, and what exists once

## A step's own Python

Pieces, copies and relays each added a little to every step. `benchmarks/training/step_overhead.py` runs the nightly loop on one worker, whose
`all_reduce` is all overhead. Medians of whole runs varied by half on a busy host, so it takes the quietest 100 steps, and also counts calls and bytecodes.
These are microseconds in three runs, in turn with 0.3.0, beside 458 to 466 in the model. The load was about 40 on 32 cores.

| | Between steps | `all_reduce` | `report` | Calls | Bytecodes |
|---|---|---|---|---|---|
| 0.3.0, six runs | 17.5–20.5 | 7.0–7.4 | 1.3–1.4 | 34.7 | 893 |
| Before the trimming | 22.8, 25.3, 22.9 | 8.3, 9.4, 8.5 | 1.5, 1.8, 1.5 | 42.6 | 1,080 |
| After | 21.4, 19.6, 20.6 | 8.2, 8.0, 7.9 | 1.5, 1.4, 1.4 | 36.6 | 998 |

So the addition fell from 0.8–1.6% of a step to 0.4–0.9%. Flags are now looked at only if some are set, a batch's shelf is worked out only for a loop that uses
`map_reduce`, and `all_reduce` passes through one call fewer. What is left is the note of each batch for `map_reduce`, and the layers that let a group change its
exchange. Removing those would mean a second copy of the call path, for about 2 µs. About two fifths of the bytecodes are the loader's, as in 0.3.0.

The larger cost, in short runs of models with many tensors, was that of [checkpoints at the start](repeated-steps.md#cost).

## What exists once

| Concept | Where |
|---|---|
| The names that code mentions | `runtime/code_names.py`, for fingerprints and for saved state. Liveness is in `carried/bytecode.py`, and syntax trees in `code_forms.py` |
| The walk over a member's objects | `carried/walk.py`, for the baseline, resizing, `map_reduce`'s checks, `with` blocks and the comparison of copies |
| Filling scratch space with NaN to see whether it is read | Called poisoning, in both `map_reduce` and resizing. They stay two mechanisms: the first must undo it, and the second must also catch uses of other values |

Four short descents stay apart from that walk. It visits each object once by its shortest path, and they need something else.

| Descent | Why |
|---|---|
| `arrays_in`, `find_anchors` | Stored checkpoints hold their paths, and name an object under each path that leads to it |
| `numbers_in` | It goes through `state_dict`, so that only what `load_checkpoint` gives is compared |
| `_places_of` | It looks for every holder of one object |

`warm_start.py` descends two trees side by side, and the search of libraries for counters must not leave the module.
