# The compiler's globals were known by their names

**How it showed.** A change of a module's `rate_20240101_c1` never reached workers.

**Cause.** A pattern stood for the names that `torch.compile` adds to a module.

**Fix.** The names that appear while it compiles a frame are noted, and only those are passed over.

**Tests.** `tests/runtime/test_declared_variables.py`.
