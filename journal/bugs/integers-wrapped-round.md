# Integer arithmetic wrapped round

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** The difference of two counts was 4,294,967,096 for -200. Products, rolling sums, `sum() * 100` and `cents *
pieces` wrapped too.

**Cause.** Only counts and sums were widened. The rest was left to Polars, since hashing code wraps on purpose.

**Fix.** `logical/arithmetic.py` computes in 128 bits and casts back, so a result that fits keeps its type and bits. Hashing code
says so with Polars' own `cast(wrap_numerical=True)`. [Overflow](../overflow.md#row-wise-arithmetic) has the options and the cost.

**Test.** `tests/data/test_arithmetic.py`.
