# A folder's name lost a time's fraction of a second

**Found by** an independent check of the file connectors (a model).

**How it showed.** Partitions by 01:02:03.5 were named 01:02:03, so other readers got the cut value.

**Cause.** Polars drops the fraction when it casts a time of day to text.

**Fix.** The name has the fraction, if there is one. A footer's note still counts beside a name that 0.4.0 cut.

**Test.** `tests/data/test_one_value.py`: `test_a_partitions_folder_has_the_whole_time_of_day`.
