# A scan tested a join's key on the wrong column

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** Two joins of a table with `id` and `id_right` gave 9,265 rows for 96,099.

**Cause.** The first join dropped the key `id_right` and gave that name to `id`, but the name still counted as the scan's column.

**Fix.** `Join.output_name` says where each input column ends up, and only those that keep their names count as scanned. It costs
nothing.

**Test.** `tests/data/test_one_value.py`: `test_a_scan_tests_the_column_that_a_later_join_means`.
