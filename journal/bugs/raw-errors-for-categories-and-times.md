# Readers raised Polars' own errors for categories and times of day

**Categories.** `pl.Schema` refuses `pl.Categorical` without parentheses, though Polars' readers take it. Ours now add them. `pl.Datetime` still needs them, since its default unit would drop nanoseconds unasked.

**Times.** Polars guesses the format of times from the texts, and raises if none is a time, even with `ignore_errors`. That always happened with a mark in `null_values`, since the marks are parsed by themselves. The formats are now stated, so such texts are bad values like any other. Catching the error would have lost good values, since Polars also raises it for a long stretch of bad ones.

**Tests.** `tests/data/test_csv.py`.
