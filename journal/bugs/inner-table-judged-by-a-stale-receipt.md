# A table inside another was judged by a stale receipt

**Found by** the seeded test of tables against a model, in 6 of its first 32 histories.

**How it showed.** After `t/inner` and then `t` were written, `t/inner` was said to lack partitions.

**Cause.** An overwrite leaves the receipts of the folders inside it. Their numbers are in order only from the inside outwards.

**Fix.** A receipt's count no longer holds once none of its files is left. An empty partition is judged by each write that nothing further in has replaced, and receipts are looked for in every folder above one that was written by itself.

**Test.** `tests/data/test_table_model.py`, and `test_a_table_inside_another_is_judged_by_the_last_write_to_either`.
