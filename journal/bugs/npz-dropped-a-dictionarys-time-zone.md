# An export to .npz dropped the time zone of an encoded Arrow array

**Found by** an independent check of the latest fixes (a model).

**How it showed.** A dictionary-encoded PyArrow array of times was exported without its zone.

**Cause.** Of an Arrow type, only the outermost was looked at.

**Fix.** An Arrow type with a zone at any depth is refused, as a Polars type is. The message says to export to `.pkl`.

**Test.** `test_npz_refuses_a_dictionarys_time_zone`.
