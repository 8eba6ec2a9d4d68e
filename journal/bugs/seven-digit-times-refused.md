# Times from .NET were refused beside the year 9999

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** With `try_parse_dates`, a column with seven digits and the date 9999-12-31 raised `InputError`. Release 0.4.0
read it.

**Cause.** The seventh digit made the guess nanoseconds, which end in 2262.

**Fix.** Only an eighth or ninth digit makes the guess nanoseconds, so a seventh is dropped, as in Polars and 0.4.0. No type holds
both it and the year 9999. Choosing by the sample was tried, and still failed on a rare such date in the middle of a file.

That fix lost the digit in silence, and [was undone](seventh-digit-dropped.md).
