# Two programs split an unordered function's rows differently

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** With a plain `group_by` inside `map_batches`, 80% of a scoring program's held-out rows were the training
program's.

**Cause.** Draws went by place, Polars orders groups differently in each call, and only one driver compared the orders.

**Fix.** A query runs each function before a split twice on its first frames. If the rows are the same and their order is not, a
row gets the draw of its place in an order of its frame that the values decide: a hash of the exact columns, then floats. After a
sort, only ties are so ordered. It costs two short stages for each function, and the record keeps the verdict. A first fix drew by
values after every function, which [changed sides that were sound](sides-changed-since-0-4-0.md). Hashing the floats too was
rejected, since rounding on another processor would move rows. A function that is unordered only in later frames, or has only a
few rows in all, can pass for ordered. One program then still refuses to let its sides overlap. The same goes for one that also adds a timestamp, since its
two runs then have other rows.

**Test.** `tests/data/test_one_value.py`: `test_a_split_does_not_go_by_the_order_of_a_functions_frame`.
