# Two programs split an unordered function's rows differently

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** With a plain `group_by` inside `map_batches`, 80% of a scoring program's held-out rows were the training
program's.

**Cause.** Draws went by place, Polars orders groups differently in each process, and only one driver compared the orders.

**Fix.** After a function, a row gets the draw of its place in an order of its frame that the values decide: a hash of the exact
columns, then floats. It costs a sort of hashes for each frame, and these splits have other sides than in 0.4.0, whose runs keep
theirs. Hashing the floats too was rejected, since rounding on another processor would move rows.

**Test.** `tests/data/test_one_value.py`: `test_a_split_does_not_go_by_the_order_of_a_functions_frame`; and
`tests/formats/test_fenced_record.py`.
