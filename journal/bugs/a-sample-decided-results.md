# A sample decided results

**Found by** an independent check (a model), before any release had it.

`rows.select(rows.columns)` lost a column that only unsampled files had, where 0.7.0 refused those files. And a row in the wrong partition counted for its own day if its file was sampled, and for its folder's if not.

## Columns

A query that named its columns was taken to want no others. Three fixes had each added a way in which the plan might show otherwise. But a program can build its names from `columns`, which no plan shows.

| Rule | Outcome |
|---|---|
| Be strict once the program has asked for `columns` | It can also learn them from a result, from another reader or from an earlier step |
| Read every footer first | A night would cost the table's history |
| **A further column stops each query that reads its file** | Chosen, as in 0.7.0. All code that asked whether a query names its columns is gone |

An unused column of the dataset may still be missing or have another type, and an unused JSON value is still not parsed. But a JSON key that turns up on one unsampled day stops a sum of another key again, unless `schema=` names the wanted ones.
`select(pl.col("trip").sum())` may be a sum of all columns, written as a loop, so its right answer cannot be known.

## Keys

A folder's name is its key's value. The only exception goes by one stated file, the table's first: if that holds the key, or its path names the key twice, the table is of that kind and is not pruned.
Any other file that gives the key another value is refused where it is read. A sample that meets one stops the pruning, so it can cost time or bring a refusal, and cannot change an answer.

So a filter on day 16 does not see a foreign file in `day=17` with a row of day 16, where 0.7.0 opened each file of a table that it had written. Each query that reads `day=17` refuses that file.
Seeing it takes a listing of the whole history, and would let a day outside the window stop the night.

## Old tables

Releases up to 0.5.0 counted a write's files as a whole, so those that a later write to one partition replaced looked lost. That count now holds only while no other write has a partition of the table to itself.
Likewise 0.6.0's count of partitions on S3, where an emptied folder vanishes, holds only until an outer partition is written again.

**Tests.** `test_a_further_column_is_refused_whatever_the_query_selects` in `tests/data/test_unused_columns.py`, and `test_nothing_in_a_folder_gives_its_key_another_value_whatever_is_sampled` in `tests/data/test_pruning.py`.
