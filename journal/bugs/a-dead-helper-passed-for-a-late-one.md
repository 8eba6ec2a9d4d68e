# A dead helper passed for a late one

**Found by** an independent check (a model), before any release.

**Symptom.** A helper that was killed between two calls was never replaced. Its rank had the right bits, but used a slot less for the rest of the generation, with no notice.

**Cause.** A helper that has not woken sits a call out. The change that stopped waiting for helpers without pieces no longer looked at such a helper's pipe, which is the only sign of its end.

**Fix.** It sits out only while its pipe is open.

**Test.** `test_a_helper_that_dies_between_calls_is_replaced` in `tests/training/test_helpers.py`.
