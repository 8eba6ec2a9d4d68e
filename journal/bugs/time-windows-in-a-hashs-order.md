# Windows of time came in a hash's order

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** After `group_by_dynamic`, 179 of 180 values of `shift` were wrong, and 65 came from a later day.

**Cause.** The operator ended with a plain `group_by`. The tests against Polars ignored the rows' order.

**Fix.** The windows are sorted by keys and start. Polars defines the order only within a key, so `rolling`, which keeps the rows'
order, already agreed. The manual states each operator's order. It costs one sort of the result.

The sort is added when a query is planned, so a run of 0.8.0 keeps its fingerprint, and resumes in its old order
(`tests/formats/test_time_windows.py`).

**Test.** `test_groups_of_times_equal_polars`, now in order, and `test_what_follows_windows_of_time_takes_them_in_order` in
`tests/data/test_windows.py`.
