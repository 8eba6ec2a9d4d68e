# A restart read the partition that the program wrote further down

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program left out the rows that a table had, and wrote the rest as a new partition. Its restart found them all in the table, and emptied that partition. Another trained on its own scores. Both had exit code 0.

**Cause.** Answers were kept, and reads refused, only above a write that replaced rows.

**Fix.** The same holds above a write to a new folder inside a table that was read. Leaving that folder out of the listing would be wrong for a program that skips the write by its own mark.

**Cost.** A run, `iter_batches` or an answer of over 128 KiB in that place needs `dl.once`. The refusal comes when the program reaches the write, so the run has by then been trained again.

**Test.** `test_a_query_above_a_new_partition_keeps_its_answer` and `test_rows_from_further_down_are_refused`.
