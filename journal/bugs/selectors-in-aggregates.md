# Aggregates of several columns were written out wrongly

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `agg((cols / sum_horizontal(cols)).mean())` was always 1.0. Sums of `struct.unnest()` took the first field's
type. Beside a computed key, `pl.nth(-2)` chose the wrong column.

**Cause.** The planner had an expansion of its own, which put one column in place of every equal selector. The overflow check
assumed one output for each expression. A computed key is appended as a column.

**Fix.** Aggregates are written out by the one expansion in `logical/selectors.py`, which now knows structs' fields, before they
are checked or split. That happens when the query is planned and not when it is built, since saved fingerprints hold the built
form. Places from the end skip the added keys, whose names now avoid the user's.

**Test.** `tests/data/test_one_value.py`: `test_an_aggregate_of_several_columns_gives_polars_answer` and
`test_a_computed_key_leaves_a_column_with_its_hidden_name_alone`.
