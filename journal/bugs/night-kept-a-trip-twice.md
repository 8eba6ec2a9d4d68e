# The manual's night kept a trip twice, and died after a day without trips

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** A correction across midnight left the trip in both days. An empty day, or under 28 days of logs, raised
`KeyError`.

**Cause.** The merge's key had the day, which a correction changes. The features were made for each day of the calendar.

**Fix.** It merges on the trip, and makes the days that have rows. A kept name also has the day's count, since a day that loses a
trip gets no newer `sent`.

**Test.** `test_a_trip_may_move_to_another_day_and_a_day_may_have_none` in `tests/faults/test_recurring.py`.
