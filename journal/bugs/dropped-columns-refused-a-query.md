# Columns that a query dropped made it fail

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** A function unpacked JSON with optional keys, and the next step selected two columns. If any column was all null
in the first frame, that raised `PlanError`. Release 0.4.0 ran it.

**Cause.** The [search for a Null column's type](function-that-begins-with-nulls.md) required all frames that it met to have the
same columns and types.

**Fix.** The search takes the first type that each column shows, and leaves other differences to whatever stores the frames.

**Test.** `tests/data/test_one_value.py`: `test_a_functions_frames_may_differ_beside_a_null_column_until_they_are_stored`.
