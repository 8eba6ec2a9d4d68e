# A docstring in a notebook made `resume=True` refuse

**Found by** an independent check of notebooks (a model).

**How it showed.** A cell held imports and a `map_batches` function. A docstring was added, and the resume said that the data differed.

**Cause.** A notebook compiles each statement alone, which gives other bytecode than the whole cell does. So the source seemed to be edited, and the function counted by its bytecode.

**Fix.** The source is also compiled a statement at a time. That changes the fingerprint, so a refused resume also offers the one that 0.4.0 gave the plan. A run that 0.4.0 began still counts by its bytecode.

**Test.** The tests of cells in `tests/training/test_earlier_terms.py`.
