# Two programs split an unordered function's rows differently

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** With a plain `group_by` inside `map_batches`, 80% of a scoring program's held-out rows were the training
program's.

**Cause.** Draws went by place, Polars orders groups differently in each call, and only one driver compared the orders.

**Fix.** A query runs each function before a split twice on its first frames. If the rows are the same and their order is not, a
row gets the draw of its place in an order of its frame that the values decide: each column breaks the ties of those before it, and floats come
last, so an added timestamp moves no row. After a
sort, only ties are so ordered. It costs two short stages for each function, and the record keeps the verdict. A first fix drew by
values after every function, which [changed sides that were sound](sides-changed-since-0-4-0.md). Hashing the floats too was
rejected, since rounding on another processor would move rows. A function that is unordered only in later frames, or has only a
few rows in all, can pass for ordered. Only running every function twice on all its rows would show that.
What follows the function has [a file of its own](unordered-function-and-later-steps.md). One program still refuses to let its sides overlap. If a `limit`, `sample`,
`with_row_index` or `repartition` has gone by the order, no draw can help, so the first side is refused; in 0.4.0 the second was.
Sorting the function's frames instead would undo any order that it gave them.

**Test.** `tests/data/test_one_value.py`: `test_a_split_does_not_go_by_the_order_of_a_functions_frame`. `tests/data/test_old_sides.py`:
`test_two_programs_get_disjoint_sides_after_any_unordered_function`, with its expected failures, and the test after it.

What stayed open here was closed by [splitting by values](../split-by-values.md), which also replaced some of these tests.
