# An export to .npz dropped a nested time zone

**Found by** an independent check of the status and exports (a model).

**How it showed.** A Polars series of arrays of times was exported without its zone.

**Cause.** Only the outer type was looked at.

**Fix.** A Polars type with a zone at any depth is refused. Arrow's nested types were not checked.

**Test.** `test_npz_refuses_a_nested_time_zone`.
