# A CSV column that was named like a pattern

Polars runs most of a series' methods as `pl.col(name)` on a frame of one column. For a name like `^c.*$` that selects nothing, and raises `IndexError`. The reader's checks of texts, nulls and dates now work on a series without a name. They were found by reading 1,134 combinations of values, separators and options under such a name and a plain one.
