# Closed descriptors passed for a reset

**Found by** an independent check (a model).

**Cause.** Resets were forgiven under any `max_restarts`, and a member's own code can make its connections look reset.

**Fix.** A limit that the user gives counts every restart. Only the default forgives resets, where telling the two apart can cost only time.

**Test.** `tests/training/test_reset_members.py`.
