# An Iceberg folder was read at a stale version

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** A writer died between its commit and its update of the hint, and a deleted row was read.

**Cause.** The library trusts the hint.

**Fix.** The reader starts at the hint, and goes on while the next version exists. It costs at least three more look-ups.

**Test.** `tests/data/lake/test_odd_tables.py`.
