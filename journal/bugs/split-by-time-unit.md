# A key's side depended on its time unit

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** Of 366 days, 66 were for training in a table of nanoseconds and held out in one of microseconds.

**Cause.** The draw hashes the stored ticks, and floats otherwise than integers.

**Fix.** A program that splits keys of two units with one seed is refused, with the cast to write. So is one that splits integers
and floats of one name. A first fix drew every time as microseconds, which [moved keys that models of 0.4.0 were trained
on](sides-changed-since-0-4-0.md). No draw can both keep the sides of each unit and give all units the same. Two programs that
each use one unit are not noticed.

**Test.** `tests/data/test_old_sides.py`: `test_a_key_that_would_be_on_two_sides_in_two_types_is_refused`, and an expected failure
for two programs.
