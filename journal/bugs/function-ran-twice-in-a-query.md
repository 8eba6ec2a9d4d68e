# A function that draws ids had two values in one query

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** A function added random ids, and a join of its rows with their own first rows was empty. Release 0.4.0 ran it
once.

**Cause.** A step that is [planned alone](../one-value.md) got its own copy of all beneath it, functions too.

**Fix.** No filter or selection moves past a function, so its copies are planned alike unless something else uses its input.
`fences.share_functions` replaces them with one, whose frames are stored with their partitions and estimates, so that no later
step is planned otherwise. It costs storing those rows. Comparing the copies' digests was rejected, since it would refuse a
harmless timestamp. Behind two such steps, one of which also uses its input, the copies are cut otherwise, and sharing them would give a
dataset other first rows than it has alone. There `functions.Copies` runs it twice on its first frames, and shares one copy only if the
values differ. A copy before a split never takes another's rows, since its sides would then depend on the query, so two splits can
still see two values, as in 0.4.0. Sharing them even so was tried: a function that only adds noise then ended its query with `DataLostError`, since one side's rows
had other places than alone. Python objects cannot be stored. Columns of them that no later step reads are dropped, and the rest is shared.
If a step reads them, the function runs for each use; refusing that
broke programs that drop them in the next step. Undoing the separate planning would be worse: it moved rows across splits for
deterministic programs, and this takes a function that breaks the manual's rule.

**Test.** `tests/data/test_one_value.py`: `test_a_function_that_is_not_deterministic_has_one_value_in_a_query`, and the tests
after it, of which two are expected failures.

What stayed open here was closed by [a later fix](function-had-two-values.md).
