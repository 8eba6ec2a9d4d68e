# A filter on a float key split the group of zero

**Found by** an independent check of the core (a model).

**How it showed.** `round()` makes 0.0 and -0.0, which are one key. `group_by("k").agg(...).filter(1 / k > 0)` gave that group the sum of only some of its rows. After `unique`, such a filter returned a row that had been dropped.

**Cause.** Any filter on the keys was moved before the grouping, which is right only if equal keys cannot be told apart.

**Fix.** A filter on a float key stays after `group_by` and `unique`. So it no longer spares them rows, even if it only compares. Nested keys, and those of unknown type, need no rule, since no filter with arithmetic moves on them. A run that an earlier release began keeps its plan.

**Test.** `test_a_filter_keeps_or_drops_the_group_of_both_zeros_whole`.
