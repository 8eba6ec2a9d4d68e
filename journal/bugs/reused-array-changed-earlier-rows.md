# A function that filled one array again changed its earlier rows

**Found by** trying the leads of the independent checks (a model).

**How it showed.** A generator yielded five frames over one NumPy array, and all had the last values.

**Cause.** Polars shares the array's memory, and sinks hold frames until they have a block.

**Fix.** A function's columns of numbers are copied, in frames of up to 32 MiB. That took 8 ms for 8 MB, in one run on a busy host. Larger frames are left, since a copy would double a whole block's memory. In a test they were stored before the next came.

**Test.** `tests/data/engine/test_batches.py`: `test_a_function_may_fill_one_array_again_and_again`.
