# Two kinds of run from 0.3.0 could not be resumed

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** One read a CSV file with an unused column of numbers like `1,17E-07`. The other's function called a package from `pip install --target`. Both were refused with two digests.

**Cause.** Release 0.4.0 changed that column's type, and whose code such a package is. Fingerprints hold both.

**Fix.** A refused resume also offers the fingerprints that 0.3.0 gave the same plan. The consumed rows of a CSV file are then compared, as for any run of that release. Letting the rows alone decide was rejected, since it says nothing of blocks that are not made yet.

**Test.** The tests of 0.3.0 in `tests/training/test_earlier_terms.py`.
