# Input that was sorted by many labels was badly mixed

**Symptom.** Ten steps saw 227 of 4,000 sorted labels, where a full shuffle sees about 3,700. Rows that `explode` had repeated came together too. Nothing was raised.

**Cause.** A buffer has 32 runs of neighbouring rows. The plan took more runs only where a sample of a block looked sorted by a label, and a column of many labels looks like an id.

**Fix.** All rows are [scattered](../scattering.md) once, whatever their values.

**Test.** `tests/training/loader/test_mixing.py`.
