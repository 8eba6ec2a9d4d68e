# The compiler failed within Drumline's own code

**Found by** an independent check of real training programs (a model).

**How it showed.** `torch.compile` around DDP, or around a step with `average_gradients`, failed in step 0.

**Cause.** The compiler traces every Python function that it meets, the gang's collectives too.

**Fix.** Members add the gang's calls to the compiler's list of code to leave alone. Each such call breaks the graph. At first they added the whole package, and a whole graph could then no longer read `os.environ`, which Drumline wraps.

**Test.** `test_compiled_code_averages_gradients`.
