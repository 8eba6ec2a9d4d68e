# On S3, confirmed rows were left out and then deleted

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** `events` was written twice, and then `events/2027-01-09` once. A read of `events` lacked the inner rows, and a compaction deleted them. A partition that was restored or mended by hand was left out too.

**Cause.** A file passed for a late copy if any folder above it had a receipt with a higher number. Numbers of different folders are not always comparable, and they do not say what was replaced.

**Fix.** A write now states what it replaced, in a [slip](../slips.md) in each folder. A file is left out only if a slip names its write and the files that replaced it are all there. If those are missing, it was restored, and is read. Otherwise the read fails and names the file. That costs availability: a true late copy is now an error in a partition that the next write emptied, after two more writes, or in a table of 0.6.0. A restore looks the same in those cases.

A first form trusted any file beside its own slip. An independent check (a model) let both land late, which doubled rows. A slip now vouches only for a file that stands alone, where the later write lacks files.

**Test.** `tests/data/test_receipts.py`, from `test_a_folder_inside_a_table_is_read_and_compacted` on.
