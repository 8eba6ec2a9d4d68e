# One meaning for "piece", "replica" and "copy"

**Problem.** A review (by a model) found "piece" used for parts of batches, shuffles and checkpoints, and a search added files, the loader's buffers and large values. The source called a member's twin a copy, and used "replica" for an artifact's duplicates and a store's kept ranges. The manual did the opposite.

**Choice.** The source follows the manual, and [the architecture](../docs/internals/architecture.md#words) lists the words. "Blob", "parcel" and "portion" were taken because at most two files had each. "Chunk" and "slice" were already in about sixty.

| Keeps its old name | Why |
|---|---|
| The encoded fields `pieces` and `copy`, and the tags `CopyDiffers` and `CopyHeld` | They are stored or sent. The Python names changed |
| `SavedTable._pieces` | Pickles and digests have it |
| The events `copy started`, `copy ended` and `copy took over` | Scripts and stored events have them |
| `data/io/csv*.py`, `parquet*.py` and `data/logical`, which are not regrouped | Stored pickles of datasets name their modules |

Digests name a class by its package and its own name. So moving one changes no digest, and renaming one may.

**What went wrong.** The type checker passed a replacement that had renamed those three events. A search for the tests' texts that the source no longer had found it. That search missed a simulator's use of `Team.copies`, since the word remained elsewhere, and a test found that. The encoded fields, tags and ids of all structs were also compared before and after.

**Old formats** have one folder in `data` and one in `training`. A single one would import upwards. A few lines for an old release inside a newer reader stay there, since moving them would copy the reader.

**Walkers** were not merged further. A member's objects already have [one walk](member-tidying.md#what-exists-once). The digests of `data/logical` are stored, so their order is fixed, and the two searches by `gc.get_referents` in `gaps.py` and `packing.py` stop at different objects.
