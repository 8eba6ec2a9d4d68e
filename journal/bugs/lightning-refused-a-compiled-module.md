# Lightning could not fit a compiled module

**Found by** an independent check of real training programs (a model).

**How it showed.** With validation rows, `fit` raised "Expected a parent".

**Cause.** The trainer asked the compiler's wrapper which hooks it overrides.

**Fix.** It unwraps the module first. The test then failed within `self.log`, which the compiler cannot trace, so that is left out of the graph.

**Test.** `test_a_compiled_module_is_fitted_and_tested`.
