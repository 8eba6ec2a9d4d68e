# A student was saved as its teacher

**Found by** an independent review of the fixes (a model).

**How it showed.** After `track(teacher=teacher); student = train(gang, teacher)`, the name had the student. No release had this.

**Cause.** The caller's variable was never read again, so the name followed the helper's.

**Fix.** If the caller has not assigned it by the end, and the helper's variable has another name, the run is refused.

**Test.** The case `given_to_a_helper_whose_result_goes_elsewhere` in `tests/training/test_rebound_names.py`.
