# A key's side depended on its time unit

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** Of 366 days, 66 were for training in a table of nanoseconds and held out in one of microseconds.

**Cause.** The draw hashed the stored ticks, and floats otherwise than integers.

**Fix.** A time counts in microseconds and a float as an integer, wherever that keeps the value. Keys in milliseconds or
nanoseconds, and whole floats, have other sides than in 0.4.0.

**Test.** `tests/data/test_one_value.py`: `test_a_key_is_on_one_side_whatever_its_unit`.
