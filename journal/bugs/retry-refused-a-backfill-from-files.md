# A retry refused a backfill that skips its finished days

A new round was taken for the same loop's only if its query was equal, but a day's path is part of the query. An unedited script shows it as well, so a write's note now has a digest of the script above it. `tests/data/engine/test_backfills.py` has the test.
