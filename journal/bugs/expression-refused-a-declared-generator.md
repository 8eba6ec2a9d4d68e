# An expression was refused a generator that `__sent__` lists

**Found** by an independent check (a model). It was right in 0.8.0.

**Seen.** A function in `map_elements` seeded the script's generator for each row, and was refused in spite of the declaration.

**Cause.** Polars pickles the function with cloudpickle itself, so the declaration stayed behind.

**Fix.** Such a pickle takes `__sent__` along, if that has one of the function's variables.

**Test.** `test_an_expressions_function_may_seed_a_generator_that_is_declared` in `tests/runtime/test_one_script.py`.
