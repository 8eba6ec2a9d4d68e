# A function in an expression can have two values in one query

**Found by** an independent check (a model). It is open.

**How it shows.** `map_elements` draws ids, and the rows are joined with their own first rows after a shuffle. Nothing matches.

**Cause.** A step that is [planned alone](../one-value.md) has its own copy of the plan beneath it. [The fix for `map_batches`](function-had-two-values.md) does not cover expressions.

**Options.** Planning such an expression alone would stop filters and selections from moving past it, so every deterministic `map_elements` before such a step would read all columns and
rows. Doing so only if two parts use it would make a part's rows depend on the query again. A refusal would stop the deterministic ones. None was built.

**Test.** `tests/data/test_one_value.py`: `test_a_function_in_an_expression_has_one_value`, an expected failure.
