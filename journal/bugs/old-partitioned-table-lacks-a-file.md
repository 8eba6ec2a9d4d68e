# A partitioned table of 0.5.0 that has lost a file is read as whole

**Found by** a check of the limits that the manual listed (a model).

**How it showed.** One of a partition's three files was deleted, and the table was read without its rows.

**Cause.** The names of 0.5.0 count the whole write's files, and not each partition's. Earlier names count nothing.

**Fix.** None is possible while partitions may be dropped. The count shows that a file is missing, so we tried to tell its partition from the indexes of the others. Release 0.5.0 wrote these two tables:

| Table | `day=1` | `day=2` | `day=3` |
|---|---|---|---|
| A | Files 0, 1 and 2 | | File 3 |
| B | Files 0 and 2 | File 1 | File 3 |

Let A lose file 1, and drop `day=2` from B. The two then have the same folders, the same bytes, and the same names but for the write's random tag. A reader that refuses A refuses B. Only a disk's times of folders would differ, until the next partition is added, and S3 has none. Writing the table again gives it today's checks.

**Test.** `tests/data/test_open_table_bugs.py`: `test_a_partitioned_table_of_0_5_0_that_has_lost_a_file_is_refused`, an expected failure.
