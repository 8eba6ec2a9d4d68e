# A function did not get its keys whole

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** After `repartition(by=)` and a sort beside a `materialize()`, 1,000 users gave 13,723 rows. On the right of a
join they gave 2,642, and after swapped names the rows were regrouped by the wrong column.

**Cause.** The search for the pending repartition stopped at materialized rows, followed only a join's left side, and went by the
key's first name.

**Fix.** `logical/regrouping.py` carries the keys forward through renames, aliases, both sides of a join and `materialize`, and
refuses keys that are lost or disagree. A repartition that 0.4.0 did not add stays out of the fingerprint, so saved runs resume.
A sort beside a `materialize` is refused, since regrouping
would silently undo it for functions that need no whole keys. It costs a shuffle.

**Test.** `tests/data/test_one_value.py`: `test_a_function_gets_keys_whole` and
`test_sides_that_were_repartitioned_by_other_keys_are_refused`.
