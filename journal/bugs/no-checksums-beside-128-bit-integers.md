# One 128-bit column took the checksums from a whole Parquet file

**Found by** an independent check of the documented limits (a model).

**How it showed.** A flipped bit in another column of such a file gave a changed value and no error.

**Cause.** PyArrow cannot write these integers, and Polars, which can, writes no CRCs.

**Fix.** The standard CRC is put into each page header of Polars' file, so other readers can check it too. That copies the file once in memory, and
drops the optional page indexes, whose offsets would be wrong. Drumline does not use them.

**Test.** `tests/data/test_parquet_writing.py`: `test_a_changed_bit_is_noticed_in_a_file_that_arrow_cannot_write`.
