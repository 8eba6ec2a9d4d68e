# `null_values` was silently not applied

**Found by** an independent check of the file connectors (a model).

**How it showed.** A padded `-999` came out as a number, and so did one under a name in another case.

**Cause.** Polars compares a field before its spaces are stripped, and unknown names were dropped from the mapping.

**Fix.** A chunk whose numbers or dates hold a value that a mark would parse to is read again as texts, which are stripped and
compared. Such chunks are slower. Names are matched as other names are, and unknown ones are refused.

**Test.** `tests/data/test_silent_changes.py`: `test_null_values_hold_for_padded_numbers_and_respelled_names` and the test after
it.
