# An overwrite made a Delta table's change data feed unreadable

**Cause.** Our removals named a file's path and size, which is all that a reader of the table needs. A reader of the feed takes the deleted rows' partition from the removal, and failed for good on that version.

**Fix.** Each removal has its partition's values. `test_a_change_data_feed_shows_an_overwrite` reads the feed.
