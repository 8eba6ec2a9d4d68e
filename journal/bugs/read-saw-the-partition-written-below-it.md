# A restart read the partition that the program wrote further down

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program left out the rows that a table had, and wrote the rest as a new partition. Its restart found them all in the table, and emptied that partition. Another trained on its own scores. Both had exit code 0.

**Cause.** Answers were kept, and reads refused, only above a write that replaced rows.

**Fix.** Such a write is refused if it would be made again with other values after the program has read its first rows, unless an edit or a new run is above it. So the partition is not emptied. Refusing every repeat there stopped retries whose read had filtered the partition out.

**Tried and undone.** To keep answers and refuse reads above a new partition, as above a write that replaces rows (198d2a60). An independent check (a model) found that a query below a skipped write then got the answer from above it, and that a count stayed old after its partition was written again. It also refused the plain night that trains on `filter(day < today)`, since the filter is applied after the listing.

**Still open.** The read itself sees the new partition, so a sum or a model can include it. So does a rank's own read in a run that is trained again. A program that skips the write by its own mark must see it, and nothing tells the two apart when they read.

**Test.** `test_a_new_partition_is_not_emptied_by_a_read_above_it`, and `test_a_sound_night_goes_on` for what the first fix broke. `test_a_read_above_a_new_partition_does_not_see_it` is expected to fail.

An exception for writes below a new run was undone. An independent check (a model) showed that a run which sees the partition starts anew, so one restart emptied it again (`test_nor_below_a_run_that_starts_anew_on_it`). So a partition that such a run's model would score anew is refused.
