# A condition hid a use of the generation

**Found by** an independent check (a model) of the fixes to 0.6.0's saved state.

**How it showed.** A file's name that was made of `gang.generation` and an `if ... else` got its first value back, and the restart overwrote the earlier file.

**Cause.** Any later instruction that dropped a value was taken to drop the generation.

**Fix.** `is_assigning` counts the values on the stack, and passes over those that lie above the generation's.

**Test.** `tests/training/test_what_stays_new.py`.
