# Most columns that were named like a pattern could not be stored

**Found by** an independent check of the latest fixes (a model).

**How it showed.** A column `^t$` of texts, lists, structs, arrays, categories or floats with a null ended `map_batches` and `from_polars` with Polars' bare `IndexError`. The earlier fix's test used integers, which take another way.

**Cause.** As in [the CSV reader](a-csv-column-named-like-a-pattern.md): Polars runs a series' `hash` and `gather` as `pl.col(name)`. A block's digest calls the first, and a shuffle the second.

**Fix.** Both work on a series without a name. Digests do not depend on names, so stored ones still match. A step that takes such a name as its key was not looked at.

**Test.** `test_so_may_a_column_of_any_type_that_is_stored_or_shuffled`.
