# A JSON key that was renamed late in a file read as nulls

**Found by** an independent check (a model), before any release had it.

A query that names its columns parses no other keys. To catch a rename, it looked for a new key in place of a used one, but only in each file's first 64 KiB.
A rename further on gave nulls with no error, where 0.7.0 refused the new key.

The rule now goes by the record, so no file, split or chunk has a say: a record that lacks a used key, and has a value for a key that the sample lacked, is refused.
A log with sparse keys can be stopped by a new key that is no rename. The records cannot tell the two apart, 0.7.0 stopped there too, and `schema=` settles it.
Only chunks with nulls in a used column are looked at, in one pass that builds no values.

**Test.** `test_a_renamed_key_is_refused_wherever_it_lies` in `tests/data/test_unused_columns.py`.
