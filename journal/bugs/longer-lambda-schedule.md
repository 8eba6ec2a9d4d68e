# A longer LambdaLR began at the old rate

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** A resume with more epochs trained its first one at a rate of 0.

**Cause.** Only a scheduler's plain attributes were compared, and the length lay in its function.

**Fix.** A checkpoint has marks of the functions and what they refer to. If they differ, and the loop has not set the rate itself,
the rate is computed again.

**Test.** `tests/training/test_edited_constants.py`.
