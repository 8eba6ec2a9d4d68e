# A partition that was written again under another spelling doubled its rows

**Found by** an independent check of whole programs (a model).

**How it showed.** Overwriting `scores/city=New York` left `city=New%20York`, and a read gave 80 rows for 40. Python also spells `True`, `None` and times otherwise.

**Cause.** The writer took the path as spelt, and the reader decoded it.

**Fix.** A write to a partition without rows is refused if a folder with the same keys and values has some. The message names that folder. Sending the write there was weighed, but the program may go on to read the path that it gave. It costs such a write one more listing for each key.

**Test.** `test_a_partition_is_not_written_again_under_another_spelling`.
