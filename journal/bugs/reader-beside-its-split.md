# A reader beside its own split missed late files

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** `rows.count()` was 6, and a left join of `rows` with a side of its earlier split had 4 rows.

**Cause.** A query had one listing for each reader, and the split's earlier one was imposed on the reader's other uses.

**Fix.** `logical/pinning.py` keeps a listing for each pair of a reader and the nearest split above it. If they differ, each pair
becomes a source of its own, and the record has a pin for each. Otherwise the plan and its fingerprint are as before. Two splits
of different listings in one query, which were refused, now work too.

**Test.** `tests/data/test_one_value.py`: `test_a_reader_beside_a_side_of_its_split_sees_later_files` and the test after it.
