# A model with a table could not be compiled

**Found by** an independent check of real training programs (a model).

**How it showed.** The first step failed within the compiler.

**Cause.** It traced into the table's NumPy code.

**Fix.** A lookup is left out of the graph, which is therefore cut in two.

**Test.** `test_two_tables_in_a_wrapped_model`.
