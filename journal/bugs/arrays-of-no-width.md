# A column of arrays of width 0 ended a query

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** A shuffle or `from_polars` of such a column raised `TaskError`.

**Cause.** Polars cannot read that type from an Arrow stream, which is how a block's schema and a pickled frame travel.

**Fix.** A block's schema has a marked struct in its place, and `from_polars` sends such a column as lists.

**Test.** `tests/data/test_one_value.py`: `test_rare_types_pass_through_a_shuffle`.
