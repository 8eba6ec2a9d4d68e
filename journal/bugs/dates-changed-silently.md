# Dates and times changed silently

**Found by** an independent check of the file connectors (a model).

**How it showed.** `01/04/27` was in the year 27, and the folder `t=27-01-05` in the year 5. JSON's `03/04/2027` was read day
first. Nanoseconds were cut, and 9999-12-31 in nanoseconds was 1816.

**Cause.** Polars' parsers accept all of these, and only one ambiguous form of CSV was checked.

**Fix.** `io/times.py` has one set of rules for CSV, JSON and folders. A guessed type keeps the value, as text or in nanoseconds,
and a chosen one that would change it is refused. Columns in nanoseconds are parsed three times.

**Test.** `tests/data/test_silent_changes.py`: `test_a_time_that_its_type_would_change_is_refused` and the four tests after it.
