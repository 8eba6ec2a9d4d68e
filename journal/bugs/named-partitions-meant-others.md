# `partitions=` replaced or dropped other partitions than the caller meant

**How it showed.** An independent check (a model) found these before any release had them. Each ended with exit code 0.

- `{"month": [1, 2], "day": [31, 1]}`, for two days, also emptied 1 January.
- The advice for a table by month and day named only `month`, so following it replaced a month with one night. Naming only `day` replaced that day of every month.
- Dropping `7` also dropped the text `007`. Dropping a date from a key of times, or `1` from floats, dropped nothing. So did a drop from a table of CSV files.
- Integer rows for a key of floats left `day=1` beside `day=1.0`, so the day was there twice.

**Cause.** Lists for several keys may mean pairs or all combinations. And values were compared in the caller's type, which need not be the table's.

**Fix.** Only one key may have several values, and a write names the keys from the outermost on. A drop compares values in the types of one of the table's files. A write is refused if those types would choose other folders than its own.

**Test.** `tests/data/test_partitions.py`.
