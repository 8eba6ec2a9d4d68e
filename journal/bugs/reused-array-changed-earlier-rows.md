# A function that filled one array again changed its earlier rows

**Found by** trying the leads of the independent checks (a model).

**How it showed.** A generator yielded five frames over one NumPy array, and all had the last values.

**Cause.** Polars shares the array's memory, and sinks hold frames until they have a block.

**Fix.** Each column that could share an array is copied, in frames of up to 64 MiB. That took 6 ms for 8 MB in one column and 30 ms in 200, in one run on a busy host. A first fix copied only plain numbers, and an independent check (a model) found that it missed lists, structs, times, nulls and several chunks. A copy may have another size, so runs of earlier releases make none. Larger frames are left, since a copy would double a whole block's memory. In a test they were stored before the next came.

**Test.** `tests/data/engine/test_batches.py`: `test_a_function_may_fill_one_array_again_and_again`, and the two tests after it.
