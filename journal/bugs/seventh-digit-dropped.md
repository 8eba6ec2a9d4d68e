# `try_parse_dates` dropped a seventh digit

**Found by** a check of the limits that the manual listed (a model).

**How it showed.** `10:00:00.1234567` was read as `10:00:00.123456`, so two times could become one key.

**Cause.** Only an eighth or ninth digit made the guess nanoseconds, [to spare .NET's year 9999](seven-digit-times-refused.md).

**Fix.** Any digit that microseconds would lose does. No type holds both it and the year 9999, so a column with both is refused, and the message names the type that drops the digit.
Keeping such a column as text would fail later and less clearly, and a sample can miss the one far date. Version 5 guesses as before.

**Test.** `tests/data/test_silent_changes.py`: `test_a_guessed_time_keeps_its_seventh_digit` and the tests around it.
