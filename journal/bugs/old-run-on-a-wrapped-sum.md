# A run of 0.3.0 trained on with a wrapped sum

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** After the upgrade it resumed on -1,294,967,296, where a new run was refused.

**Cause.** A run keeps its release's arithmetic, since it must keep its blocks.

**Fix.** Each resume of such a run whose data has counts or sums first makes the rows with the checks, which costs a pass.
Checking within the run's own stages would have changed their digests.

**Test.** `tests/formats/test_fenced_record.py`: `test_an_old_run_on_a_sum_that_wrapped_round_is_refused`.
