# A full disk dropped a job's last output

**Found by** an independent check (a model).

**How it showed.** `submit` and `logs` had 247 of 1,000 lines, with no notice. Failed jobs lost their tracebacks.

**Cause.** Refused bytes were kept only until the program ended, and readers saw only the files. Past 4 MiB, the newest bytes were dropped.

**Fix.** Readers and the controller's copy also get the refused bytes, and the node goes on trying to write them. Past 4 MiB the oldest go, and the reader is told how many. It costs a node up to 4 MiB for each program that ends while its disk is full.

**Test.** `test_the_newest_output_that_a_full_disk_refuses_is_read_and_written_later`.
