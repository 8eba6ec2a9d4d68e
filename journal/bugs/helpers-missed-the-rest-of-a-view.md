# Helpers kept old values behind a view, and an old level of a logger

**Found by** an independent check (a model), in 0.8.0. These were the only 2 of 68 kinds of state that it tried.

**Symptom.** A function read `view.base`, or a logger's level, for a few rows only. The probe agreed, and the sums depended on which process had those rows.

**Cause.** A helper is sent only a view's own bytes, and the objects of `logging` were never looked into.

**Fix.** A function that reaches a view, and whose code names a way out of one (`base`, `as_strided`, a tensor's storage), gets no helpers, and its pieces are not trusted to another member.
Sending each view's whole array would have been simpler. But a layer that keeps `rows["x"]` has a view of the whole table of pieces, and would never have been helped.
If a function reaches `logging`, the levels count among the settings whose change starts new helpers.

**Tests.** The cases `the_rest_of_a_views_array`, `the_rest_of_a_tensors_storage`, `a_loggers_level` and `a_handlers_level`, and `test_so_does_a_view_whose_array_the_function_can_reach`, in `tests/training/test_helpers.py`.
