# Times from .NET were refused beside the year 9999

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** With `try_parse_dates`, a column with seven digits and the date 9999-12-31 raised `InputError`. Release 0.4.0
read it.

**Cause.** The seventh digit made the guess nanoseconds, which end in 2262.

**Fix.** If a sampled time is that far, the column has microseconds, as in Polars, and only an eighth or ninth digit is refused.
No type holds both. A seventh digit that no sample shows is dropped too.

**Test.** `tests/data/test_silent_changes.py`: `test_times_with_seven_digits_may_stand_beside_the_last_day`.
