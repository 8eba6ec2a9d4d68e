# A JSON null was filled from a key in another letter case

**How it showed.** With `id` and `Id` in one file, a record with a null or missing `id` got the value of `Id`.

**Cause.** Once any record of a chunk had only `Id`, both keys were parsed, and each null of the one was filled from the other. So the result also depended on where the file was cut.

**Fix.** A file's first 64 KiB decide its one spelling of each column, and nothing is merged. A record that has another spelling in its place is refused until both are named.

**Test.** `tests/data/test_silent_changes.py`.
