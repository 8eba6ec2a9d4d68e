# The final checkpoint had a copy that training had left

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Where two holders had a tracked name, the saved model was that of the first epoch.

**Cause.** It takes two looks to see that the object left behind still changes, and a short run had only the final one.

**Fix.** Names with several holders are looked at after each step and epoch until they part. That takes some microseconds a step.
The run then stops by name.

**Test.** `tests/training/test_unusual_state.py`.
