# A function did not get its keys whole

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** After `repartition(by=)` and a sort beside a `materialize()`, 1,000 users gave 13,723 rows. On the right of a
join they gave 2,642, and after swapped names the rows were regrouped by the wrong column.

**Cause.** The search for the pending repartition stopped at materialized rows, followed only a join's left side, and went by the
key's first name.

**Fix.** `logical/regrouping.py` carries the keys forward through renames, aliases, both sides of a join and `materialize`. A
repartition that 0.4.0 did not add stays out of the fingerprint, so saved runs resume. It costs a shuffle. Regrouping would undo
a sort beside a `materialize`, and cannot serve two sides with other keys. Refusing those stopped programs that 0.4.0 ran, so the
function gets all their rows as one block, which keeps every key whole and the order too.

**Test.** `tests/data/test_one_value.py`: `test_a_function_gets_keys_whole` and the two tests after it.
