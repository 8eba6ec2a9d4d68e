# A function's arrays were aligned by where they were read

**Found** by an independent check (a model) of the path of a row.

**Seen.** A `torch.nn.Linear` in `map_batches` scored materialized rows through `torch.from_numpy`. Between collects, 3% to 72% of the scores differed in their bits.
After a node's loss, training ended with other bits, or with a `DataLostError` that blamed the function.

**Cause.** A single parcel is decoded in place. In the arena it starts on any multiple of 8 bytes, and from another node or a spill file it starts a fresh buffer. PyTorch's BLAS rounds by alignment.
Values had the same fault: one that was small, spilled or passed on by the driver lay wherever Python or NumPy had put its bytes.

**Fix.** In a stage that calls a function, every step and every reducer gets frames whose numbers start on a multiple of 64 bytes. So does the program, and so do the arrays in values. Only a column that lies elsewhere is copied.
Copying in the codec would have charged stages without a function too, and would have missed columns that NumPy made, such as a row index.
A frame is aligned before it is cut into a function's first small calls. Those cuts depend on the plan alone, and rows that Polars had aligned keep the bits that 0.8.0 gave them.

**Test.** `tests/data/engine/test_alignment.py`.
