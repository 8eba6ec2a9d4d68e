# A function undid a sort

**Found by** an independent check of shuffles (a model).

**How it showed.** `repartition(by=).sort().map_batches().head(5)` did not give the first five rows.

**Cause.** The repartition was repeated after the sort, so that the function got whole keys.

**Fix.** Such a function gets one block, which keeps the keys whole and the order too. That was already so beside a `materialize`. It is version 7 of the dataset's record, so saved runs keep their rows. The cost is that the rows must fit on one machine, or the query raises `OutOfSpaceError`. A program that needs no order repartitions after the sort. Cutting the sort's ranges between keys would lift that cost where the sort begins with the keys. It was not tried.

**Test.** `test_a_function_keeps_a_sort_that_follows_a_repartition`, and `tests/formats/test_sorted_record.py`.
