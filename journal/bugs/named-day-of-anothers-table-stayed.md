# A named day of another writer's table stayed

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** pandas had named each day by its midnight. `drop_partitions` with a date dropped nothing, and a write added a
second folder.

**Cause.** The key's type came from one footer, and a folder that did not parse was taken for another partition.

**Fix.** A drop uses the reader's guess for dates. A call is refused if any folder of its key does not parse in its type. Any name
parses as a text, so for texts each folder that another type would match is asked for its own type.

**Test.** `tests/data/test_others_tables.py`.
