# Costly functions, wide plans and refused expressions

Figures are single runs on a loaded machine, as multiples of Polars' CPU time unless they have a unit.

| Case | Cause | Before | After |
|---|---|---|---|
| A model on 3.2 million narrow rows | A split had at least 4 MiB | 1 slot of 16 | 16 |
| A 60 KB text beside an `explode` | Polars keeps it as a constant column, whose `estimated_size` counts one value | 743 MB | 89 MB |
| A mapping of 500,000 ids, against Polars and a join together | The digest made a call for each byte | 3.9 | 2.7 |
| 1,000 `with_columns` | Each was checked twice (8.3 without that), against the whole schema | 9.8 | 4.6 |
| 4,000 Parquet columns | A quadratic search for chunks, and empty frames built by column | 83 | 29 |
| 80 small full joins | Each shuffles both sides into 32 buckets. Not mended | 46 | |

- We guessed that the `explode` needed cutting within a row. The result was small, and only its size was misjudged.
- `concurrency` could have packed partitions into that many tasks, but those would be huge, and a gang's stream is not packed. The ready
  queue parks tasks instead. Backups count, so if all `n` tasks hang on live nodes, nothing overtakes them.
- Finer splits hold for every finely cut read, not only before a function, so that adding a function moves no earlier draw.
- Within aggregates, the newly accepted expressions are still left whole to `group_by`, since saved runs' plans depend on that.
- For hashing, we weighed letting all arithmetic beside a `^` wrap. That could hide a real overflow. A product with a constant over 2⁶³
  fits only for 0 and 1, so it can only be meant to wrap.
