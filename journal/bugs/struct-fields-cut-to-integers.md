# Arithmetic on a weighted struct's fields cut their fractions

**Found by** a comparison of random checked expressions with Polars (by a model).

**How it showed.** After a struct of integers times one of floats, the sum of two fields was 0 for 1.25. Release 0.4.0 was right.

**Cause.** Polars declares the left struct's type and computes floats. The check of the next step took the fields for integers,
and cast them.

**Fix.** `logical/struct_types.py` runs such an operation on a row of nulls, and declares the type that it gives by a cast.
`schema` now shows that type too.
Where Polars itself narrows such a result within one expression, the wider type is kept.

**Test.** `tests/data/test_arithmetic.py`: `test_the_fields_of_such_a_struct_keep_their_fractions`.
