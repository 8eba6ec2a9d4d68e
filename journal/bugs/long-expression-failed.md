# An expression of about 60 terms failed

**Found by** an independent check of ordinary programs against release 0.4.0 (a model).

**How it showed.** A sum of 60 columns, or a chain of as many `when`, raised Polars' `could not deserialize input into an expression`.

**Cause.** The [checks of arithmetic](integers-wrapped-round.md) read their trees back from JSON, which Polars reads only to a depth of 128.

**Fix.** `trees.from_deep_tree` reads a deep tree in parts, and joins them in Polars' binary form, which has no such limit. The checks use it.
Planners that fall back when a tree is too deep still do, since saved runs depend on their choice. So a window or total of such an expression is
refused, as in 0.4.0, and one with a selector is not checked. Planning takes a second or more for 100 terms.

**Test.** `tests/data/test_arithmetic.py`: the tests with `a_hundred_terms`, of which two are expected failures.

What stayed open here was closed by later fixes, for [windows](long-window-refused.md) and [selectors](unchecked-arithmetic.md).
