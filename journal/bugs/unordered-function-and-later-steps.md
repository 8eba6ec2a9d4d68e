# Sides overlapped after an unordered function and a later step

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** With a `materialize()` or a second function between an [unordered function](split-after-an-unordered-function.md) and
a split, half of one program's held-out rows were another's training rows.

**Cause.** Draws by values go by frames. A second function got slices of the first one's frames, which had other rows each time. Behind
`materialize()`, the split did not see the function at all.

**Fix.** Before such a split, what a later function makes of one frame is joined again, up to 64 MiB. It gets the same slices as before, and
rows keep their order. Cutting the slices by values was rejected, since it would reorder a group's rows. The first split of materialized rows runs
their last stage twice more on its first frames, in a query of its own, and goes by values only if the orders differ. So sound sides stay.
It costs those calls, once for each `materialize()` that is split. If they fail, as when the input has gone, the split goes by place.
It also does if Python code comes between the `materialize()` and the split. Going by values there was undone: an independent check of this fix
(a model) found that a random id from `map_elements` then ended a sound program with `DataLostError`.

Still open are frames that are cut by their order: by `materialize()` beyond 8 MiB unless they come from a `repartition`, by an expression
beyond 32 MiB, by a function beyond 64 MiB, or by a `repartition(n)` of stored rows. Joining those would pass a slot's memory. A function before
the last shuffle of a `materialize()`, or before an earlier one, is not run again; no attempt was made at that.

**Test.** `tests/data/test_old_sides.py`: `test_two_programs_get_disjoint_sides_after_any_unordered_function`,
`test_two_programs_get_disjoint_sides_after_an_unordered_function_and_another` and the three after it. The open cases are expected failures.

What stayed open here was closed by [splitting by values](../split-by-values.md), which also replaced some of these tests.
