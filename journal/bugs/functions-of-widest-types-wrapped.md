# Sums and differences of times and 128-bit integers wrapped round

**Found by** an independent check of the batch engine (a model).

**How it showed.** `diff` gave minus 222 years for a gap of 362. `sum_horizontal`, `list.sum` and `rolling_sum` wrapped too.

**Cause.** The only check of these functions was to widen an integer.

**Fix.** Each function that may wrap is compared with its value in floats whenever its type cannot be widened. It is then computed twice. As for operators, times are checked only in nanoseconds. Runs of earlier dataset versions keep their plans.

**Test.** `test_functions_of_types_that_cannot_be_widened_are_right_or_refused`.
