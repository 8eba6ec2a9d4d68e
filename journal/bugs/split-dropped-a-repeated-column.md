# A split dropped a repeated column of its key

**Found by** an independent check of the batch engine (a model).

**How it showed.** 517 of 1,000 rows were in another part than the format gives.

**Cause.** `split` kept only each name's first place.

**Fix.** Draws may never change, so such a key is refused. The message gives the key that makes the same parts. Jobs that 0.6.0 began are not refused.

**Test.** `test_a_key_that_names_a_column_twice_is_refused`.
