# An error's advice gave other results than the call that it replaced

**How it showed.** For `group_by_dynamic`, the advice was to truncate the time, which gives other windows when `period` exceeds `every`.

**Cause.** No advice had ever been run. Trying all of it showed more. `interpolate` and `upsample` ran across the keys of one frame, and `tail` came reversed. `hstack` lost the order, `to_dummies` gave nulls, and an expression's `drop_nans` dropped nulls too. The advice for `fold` was itself refused.

**Fix.** Each was reworded.

**Test.** `tests/data/test_advice.py` follows each piece and compares with Polars. It fails if the tables of advice gain an entry that has no case.
