# A table that lacked a file was read as whole

Each file's name had its write's count, but a partition, a glob and a table with dropped days all fall short of it, so the reader listed again and then accepted any gap. Names now also count the files of their own folder, which is compared with that folder's listing. Files of 0.5.0 are counted unless they lie in a partition. `tests/data/test_whole_tables.py` has the test.

A copy that broke off between two partitions still passed. Refusing every table that lacks a partition would stop the nightly programs that drop old days. So the receipt now has the count of partitions and tells the
table from its copies, and only a copy must have them all. It goes by the receipt's inode and not the path, so a table may be moved, and a restore into the same path counts as a copy. A whole copy of a table with dropped days has
the same bytes as a broken one, so it is refused too, and the message gives the glob that reads it. Partitions without a receipt cannot be refused: moving a write's partitions into another table is the usual way to replace a few days.
