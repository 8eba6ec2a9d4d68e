# A number passed for the process id, and a time for a setting

**Found by** an independent check (a model).

**How it showed.** A loop's tuple that held the process id repeated an append. A module's start time on a whole
millisecond made its rows look changed. Digits after today's date were ignored in rows.

**Cause.** Each was guessed from the value alone.

**Fix.** No number counts as a process id, and no pattern applies to rows. A module's start time always counts, so a
resume compares the saved rows. A label may fall on a full quarter of an hour.

**Test.** `test_a_round_is_known_by_a_value_that_once_keeps` in `tests/data/engine/test_repeated_writes.py`, and the
last two tests of `tests/training/test_rerun_values.py`.
