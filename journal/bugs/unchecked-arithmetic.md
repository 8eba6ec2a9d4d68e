# Some arithmetic had no check

**Found by** the manual's list of unchecked cases, and by trying Polars' other functions on extreme values (a model).

**How it showed.** These wrapped round in silence: a selector beside an infinity, in a long sum or before `sort`; several fields of `struct.with_fields` at once; a struct times a `when`;
a struct of 128 bits; and times in a filter that were not simply compared. So did five that were not listed: `mean_horizontal` of two Int32 of 2³¹ − 1 gave −1, the lowest integer over −1
gave itself, and `pl.duration`, `dt.offset_by` and `str.to_datetime` passed the reach of their unit. The year 9999 was parsed as 1815.

**Cause.** Wherever the checker could not rewrite an expression, it returned it unchanged. Some of that was on purpose: a check keeps a filter from moving, which moved the sides of a split by place.

**Fix.** From version 6 of the record, selectors are written out at any depth and beside any literal, and the other cases get checks. What is left is refused, unless its result is a float. A filter's
comparisons of times still have no check that can fail, and so still move. A division by a literal other than −1 is left as it was. A cast to a finer unit never wrapped: Polars refuses it,
and that is now a `PlanError`.

**Not covered.** The functions that wrap inside are a list, in `wrapping_functions.py`, and a later Polars may have more.

**Test.** `tests/data/test_arithmetic.py`: `test_arithmetic_on_times_and_structs_and_sums_in_lists_must_fit` and the four tests after it.

**Cost.** Seconds for versions 5 and 6, alternately in one program on 2 nodes of 2 slots: the best, median and worst of seven, at a load of about 35 on 32 cores. The nightly job's rows
from 0.5 GB took 1.13, 1.23, 1.57 and 1.15, 1.21, 1.44. The greatest `a // b` of 20 million stored rows, which now divides in 128 bits, took 0.10, 0.11, 0.12 and 0.16, 0.17, 0.19.
