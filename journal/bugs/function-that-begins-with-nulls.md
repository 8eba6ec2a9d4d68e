# A function's column that began with nulls had the type Null

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `Vocabulary.transform` gave 0 in all 20,000 rows, and `drop_nulls(cs.string())` kept nulls. A diagonal `concat`
cut floats to integers.

**Cause.** `schema` looked at the first frame alone, and later steps ran on each frame's own types.

**Fix.** `schema` reads on until each column has a type. A query whose steps follow a function without `schema=` learns the types
in the same way first, and holds every frame to them. The first frames are thus made twice, and all are if a column is always
Null. Storing the rows first would have ended streaming.
Refusing every other difference of types broke programs that cast after a pandas function, so that is
left to the next store, except before a `concat` that relies on the first frames. `iter_batches` learns the types once it meets a
Null column. `dl.train` does not, since that would call every function twice on its first frames, and a whole pass more for a column
that is always Null. That was built and undone: it gave the right types, but a run that works today, with such a
column, called its function on 570,000 rows for 200,000. It refuses such blocks, and names `schema=`.

**Test.** `tests/data/test_one_value.py`: `test_a_column_that_begins_with_nulls_has_its_type_in_every_frame` and the two tests
after it.
