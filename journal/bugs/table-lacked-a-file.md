# A table that lacked a file was read as whole

Each file's name had its write's count, but a partition, a glob and a table with dropped days all fall short of it, so the reader listed again and then accepted any gap. Names now also count the files of their own folder, which is compared with that folder's listing. Files of 0.5.0 are counted unless they lie in a partition. `tests/data/test_whole_tables.py` has the test.
