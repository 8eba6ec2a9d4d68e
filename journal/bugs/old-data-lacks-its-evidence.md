# Old tables and splits lack what a check needs

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A table of 0.4.0 is read though it has lost a file, and a later one though it has lost a partition's folder. The sides of an old `random_split` can overlap.

**Cause.** Those releases stored too little. A split without keys went by each row's place, and nothing that it wrote says which places those were. [`split` goes by keys](split-went-by-place.md).

**What can be known.** We first wrote that 0.4.0's names show nothing. But every release has numbered a write's files from 0 without a gap, so a gap is a loss, and is now refused as a short count of 0.5.0 is.

A write of 0.7.0 with a single partition has no count in its receipt, and we took that for no sign. But on a disk its slip has the folder's digest, so that loss is now refused too.

**What cannot.** In each of these, a whole table has the same names and bytes.

| The loss | The whole table that looks the same |
|---|---|
| The last files of a write of 0.4.0 or earlier | A write of fewer files |
| The folder of a partition that 0.7.0 or earlier wrote by itself. Its receipt lay inside | A table that never had that partition |
| One of a write's partitions, of 0.6.0 or of 0.7.0 on S3, after the table has gained another | A table in which that other partition was deleted and written again, as those releases allowed |
| Files of a partitioned write of 0.5.0 or earlier, after any partition has been written by itself | A table in which the missing files lay in that partition |

**Against the design's conditions.** The fifth says that only partitions that Drumline wrote can be missed. Its reason holds here, since no reader can miss what nothing records. Its words do not, since Drumline did write these, and the list is closed. The fourth is about text files, and covers none of them. So they stay among the known issues.
The only way to end the silence is to refuse every such table until its owner has confirmed it. That would stop each program that wrote a day at a time under 0.7.0, and each reader without the right to write, and stored data must open.

**Tests.** `test_a_gap_in_the_numbers_of_a_table_of_0_4_0_is_a_lost_file`, and an expected failure for each row of the table in `tests/data/test_open_table_bugs.py`.
