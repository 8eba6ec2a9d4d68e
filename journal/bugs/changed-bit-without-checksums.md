# A changed bit passes in a Parquet file without checksums

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A flipped bit in a page that another tool wrote gave another number.

**Cause.** The page has no checksum, and the changed value is as valid as any.

**Fix.** None is possible. Refusing files without checksums would refuse what most writers make by default.

**Test.** `tests/data/test_unnoticed_damage.py`: `test_a_changed_bit_in_a_parquet_file_without_checksums_is_refused`, an expected
failure.
