# One column with semicolons is read as several

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A column named `a;b` with the values `1;2` and `3;4` came back as two columns.

**Cause.** It has the very bytes that Polars writes for the columns `a` and `b` with `separator=";"`.

**Fix.** None is possible, since no reader can give two answers for one file. A refusal would fall on every plain file with semicolons. It takes a name with as many semicolons as every value, and a query that uses that name fails.

**Test.** `tests/data/test_open_bugs.py`: `test_one_column_with_semicolons_comes_back_as_polars_wrote_it`, an expected failure.
