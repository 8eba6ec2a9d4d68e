# An export changed the values of deques and Arrow arrays

**Found by** an independent check of the operator's tools (a model).

**How it showed.** Large integers were rounded, nulls became NaN, and time zones and last zero bytes were lost.

**Cause.** The check that an array holds the same values covered a list of types.

**Fix.** It now covers all but NumPy's and PyTorch's own, which cannot change.

**Test.** `tests/cli/test_exports.py`: `test_npz_checks_other_sequences_too`, and the one after it.
