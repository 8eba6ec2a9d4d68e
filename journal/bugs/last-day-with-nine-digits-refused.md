# The last day with nine digits was refused

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** With `try_parse_dates`, one `9999-12-31 23:59:59.999999999` among whole seconds raised `InputError`. Release
0.4.0 read it.

**Cause.** Its digits made the guess nanoseconds, which do not reach that year.

**Fix.** The digits of a time beyond that reach do not count, and are dropped. Real nanoseconds beside such a time are still
refused, with the type to choose: no type holds both, and dropping them in silence was the worse bug.

**Test.** `tests/data/test_silent_changes.py`: `test_the_last_day_may_have_nine_digits`.
