# An append through one reader was repeated

**Found by** an independent check (a model).

**How it showed.** `dl.read_parquet([table, *new]).write_parquet(table, overwrite=True)` doubled its rows after a
restart or a retry.

**Cause.** A plan of scans and sorts that read its own folder was called a compaction, which may be repeated, even if it
read other files too.

**Fix.** A compaction reads no file outside its folder. Any other such write is an append, and is refused if its list of
files has grown.

**Test.** `test_no_write_builds_on_its_own_result[one reader]` in `tests/data/engine/test_repeated_writes.py`.
