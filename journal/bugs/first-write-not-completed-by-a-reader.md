# A reader did not complete a table's first write

**Found by** a test that was written for another bug (a model).

**How it showed.** A write to an empty folder was killed just after its verdict. Readers got "no such file", until the next write completed it.

**Cause.** The listing raised for its lack of files before it looked at the staging folders that it had seen.

**Fix.** It completes those first. Only a listing that would have failed pays for that.

**Test.** `test_a_reader_completes_a_tables_first_write` in `tests/data/test_commits.py`.
