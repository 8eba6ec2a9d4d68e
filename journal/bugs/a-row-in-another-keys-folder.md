# A row in another key's folder

**Still open.** A file in `day=17` holds a column `day` with a 16. `filter(day=16)` never lists that folder, and lacks the row. A query that reads the folder refuses the file.

## What others answer

The table has one row in `day=16`, and the rows 17 and 16 in `day=17`. Spark was not run.

| Reader | All days | Rows of day 16 |
|---|---|---|
| Polars 2.2 | 16, 17, 17 | 1 |
| DuckDB 2.0, which gives the same days for CSV and JSON | 16, 17, 17 | 1 |
| PyArrow 27, with the key's type stated | 16, 17, 17 | 1 |
| PyArrow's `read_table` | An error, since the key has two types | Not run |

So the folder overrules the file, with no message. Drumline's filtered answer is theirs. But 0.7.0 gave the row's own value, and so does a table whose first file holds the key.

## The rules that were weighed

None was built.

| Rule | Why not |
|---|---|
| The rows always decide | Each query must open the whole history, and any day can stop the night |
| The folder always decides | It is the only rule that prunes and depends on no look at the files. But it changes answers of 0.7.0 in silence, and not only for late rows: a column of times `day` under `day=2027-01-05` loses its hours |
| The folder overrules where today's reader refuses | Filtered and whole reads then agree. But the first file still chooses between two meanings, so adding or dropping an old day changes other days' values in silence. Today that can only bring a refusal to a whole read |
| The folder decides, and a sample that holds the key has every file checked | It refuses sound tables such as that one with times. And it still changes 0.7.0's answer in silence for each late row that no sample leads to |

Each rule that prunes gives the filtered query the answer that it has today. The three differ only in making whole reads silent too, so today's rule has the fewest silent cases.

**Test.** `test_a_filter_misses_no_row_that_lies_in_another_keys_folder` in `tests/data/test_pruning.py`, an expected failure.
