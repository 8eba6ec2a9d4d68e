# A newer library can add what our lists lack

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** It has not. The functions that wrap round inside Polars, and the settings that `map_reduce` follows, are lists.

**Cause.** No library says which of its functions wrap, or where it keeps its settings.

**Fix.** Polars is held to 2.2, so its list is checked when that changes. For 2.2, a sweep compared 1,041 calls on extreme Int8 values with the same on Int64. Only `cum_sum_horizontal` wrapped, in a `group_by`, and it is now refused for integers. `round_sig_figs` gave nulls, as in Polars. NumPy and PyTorch have no upper bound. A setting in their native code cannot be found without its name, and refusing each newer release would refuse sound programs.

**Test.** `tests/data/test_open_bugs.py`: `test_a_setting_that_a_newer_library_adds_is_noticed`, an expected failure.
