# Arithmetic within lists and on 128 bits wrapped round

**Found by** a review of the first [checks of arithmetic](integers-wrapped-round.md) (a model).

**How it showed.** `list.eval(pl.element() * 2)` on Int32, a list times a number, `abs` of -128 and a product of Int128 gave wrong
numbers. So did any expression with two kinds of infinity.

**Cause.** The checks did not look into a row's list or struct, had no wider type for 128 bits, and could not tell which literal a
null in Polars' JSON stood for.

**Fix.** Elements and fields are checked as if they were columns. Whole lists are widened and cast back. A run of 128 bits is
compared with the same run in floats, which computes its operands twice. Infinities are taken from Polars' binary form. Sums
within `list.eval` get the checks of an aggregate's. Times are compared with floats too, but not within a filter: a filter that can
fail stays behind a join, which would give an ordinary split [other sides](sides-changed-since-0-4-0.md). There, once the filter has moved, a
comparison is also computed in 128 bits, and that answer is taken for rows that wrap. It cannot fail, and costs computing the operands three times. Checking
the other uses of times in a filter was tried: any check renames the predicate, so its safe parts no longer moved.

A whole struct keeps Polars' own result, and its integer fields are compared with the same run in 128 bits. Two earlier checks cast to the type
that Polars declares, which is wrong for integers times floats, and cut fractions off. A struct beside a `when` stays unchecked: in random
expressions its type went by the number of rows, and the check changed types or made Polars panic. Nor are fields of 128 bits checked, or a cast to a finer
time unit; no attempt was made at those.

**Test.** `tests/data/test_arithmetic.py`: the tests of `other_kinds`, and those after them, with expected failures for what is unchecked.

What stayed open here was closed by [a later fix](unchecked-arithmetic.md).
