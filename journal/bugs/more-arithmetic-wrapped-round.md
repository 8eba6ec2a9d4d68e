# Arithmetic within lists and on 128 bits wrapped round

**Found by** a review of the first [checks of arithmetic](integers-wrapped-round.md) (a model).

**How it showed.** `list.eval(pl.element() * 2)` on Int32, a list times a number, `abs` of -128 and a product of Int128 gave wrong
numbers. So did any expression with two kinds of infinity.

**Cause.** The checks did not look into a row's list or struct, had no wider type for 128 bits, and could not tell which literal a
null in Polars' JSON stood for.

**Fix.** Elements and fields are checked as if they were columns. Whole lists are widened and cast back. A run of 128 bits is
compared with the same run in floats, which computes its operands twice. Infinities are taken from Polars' binary form. Sums
within `list.eval` get the checks of an aggregate's. Times are compared with floats too, but not within a filter: a filter that can
fail stays behind a join, which would give an ordinary split [other sides](sides-changed-since-0-4-0.md). Whole structs stay unchecked:
Polars declares the wrong type for a struct of integers times one of floats, and casting to it cut fractions off. Checking only where
the declared type is right was tried too, and cut them in the next operation on such a result.

**Test.** `tests/data/test_arithmetic.py`: the tests of `other_kinds`, and those after them, with three expected failures.
