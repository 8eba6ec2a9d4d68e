# A restarted program changed a table twice

**Found by** an independent check of the documented limits (a model).

**How it showed.** The program read a table with Polars, multiplied its prices by 100 and wrote it back through Drumline. After a restart the prices
were 10,000 times as high.

**Cause.** Rows in memory were doubted only if Drumline itself had read the folder.

**Fix.** A write over the job's own committed write is doubted whenever it has rows in memory that no earlier write to that folder had. Polars reads
in native code and from S3, so where they came from cannot be seen. Under a `dl.once` key, or on the way back to an unfinished run after a lost
machine, the write is passed over. Otherwise it is refused. So a frame with a timestamp, or one that an edit changed before a retry, now needs a key
or an emptied folder.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_rows_in_memory_are_not_written_over_their_own_result`.
