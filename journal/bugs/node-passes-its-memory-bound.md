# A node can pass its memory bound

**Found by** the project's benchmark of awkward inputs.

**How it showed.** A node of one slot held up to 178 MB beside its store, for a bound of 150, while a function made 1,000 rows of
each before a shuffle. One that gets a block of 200 MB whole holds 500 MB.

**Cause.** A whole block is merged from its frames, which takes a copy. The smaller excess has not been traced.

**Fix.** None has been tried. No row is lost or changed. [Memory](../operator-figures.md#memory) has the figures.

**Test.** Expected failures: `tests/data/engine/test_node_memory.py`, and
`test_a_function_that_gets_a_large_block_keeps_to_its_slots_memory` in `tests/data/test_one_value.py`.
