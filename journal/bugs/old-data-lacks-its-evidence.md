# Old tables and splits lack what a check needs

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A table of 0.4.0, or a partition of 0.5.0, is read though it has lost a file. The sides of an old `random_split` can overlap.

**Cause.** Those names count no files, or only those of the whole write, from which partitions may be dropped. A split without keys went by each row's place, and nothing that it wrote says which places those were.

**Fix.** None is possible, since the evidence was never stored. The same bytes come from a whole table, or from sides that are apart, and old data must go on opening. [Names now count each folder's files](table-lacked-a-file.md), and [`split` goes by keys](split-went-by-place.md).

**Test.** `tests/data/test_whole_tables.py`: `test_a_table_of_0_5_0_is_counted_unless_it_has_partitions`.
