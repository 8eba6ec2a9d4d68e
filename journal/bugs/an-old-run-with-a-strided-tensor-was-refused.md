# A run of 0.6.0 with a strided tensor was refused

**Found by** an independent check (a model) of the fixes to 0.6.0's saved state.

**How it showed.** An unedited run whose set-up held a transposed tensor could not resume: "fit.basis has other contents".

**Cause.** Format 5's digest of such a tensor has its address in it, and was compared with one of its values.

**Fix.** The record has a copy of each tensor of up to 64 KiB, within 256 KiB in all, and that is now compared. Of a larger one, or one inside an object that is pickled whole, nothing can be known, so it must still be named once in `changed`.

**Test.** `tests/formats/test_sealed_set_up.py`.
