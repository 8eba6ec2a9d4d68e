# A side that was read back and split again had an empty part

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A training side of about 120 shops was written, read back and split by shop with the same seed. Its validation part had no rows.

**Cause.** The plan no longer showed the first split, and the test of a block's draws needs about 200 keys.

**Fix.** `write_parquet` notes such splits in each footer, and `random_split` refuses the same seed and keys if all sampled files are of one side.
A first fix refused on any note, which hit both sides read together. That reads up to ten
footers again. New draws were not chosen: the files of all sides may be read together, and their keys would then silently change sides. A lower threshold
for the test would refuse sound data now and then. `logical/columns.py` follows
the keys back through renames, so a renamed side is refused too. A side with few keys that was collected or written by another tool
is still not noticed, and cannot be: it equals any other table of those keys, which must get the same parts, and a fifth of
24 keys is empty by chance once in 200 times.

**Test.** `tests/data/test_nested_splits.py`: `test_a_side_with_few_keys_that_was_written_and_read_back_is_refused` and
`test_a_side_with_few_keys_that_was_renamed_is_refused`.
