# Input that a write left out was marked as done

**Found by** an independent check (a model).

**How it showed.** A file came while a run was unfinished. The restarted program listed it with Polars, the append above the run left it out, and the
program reported it as done.

**Cause.** A write kept its first files unless the program was seen to list or mark the new ones. Native code and S3 are not seen.

**Fix.** No write leaves input out. It is refused, and the watch for marks and the guard of deletions are deleted. Each of
[their forms](passed-over-append-lost-rows.md) had missed some means. The cost is that a program which writes from a growing folder and then trains
needs its listing in `dl.once`. A run that reads the folder itself goes on as before, as the main job's does. A job in which 0.6.0 had left input
out ends with an error that names the files.

**Test.** `test_input_that_native_code_has_listed_is_not_left_out`, and `test_no_write_above_an_unfinished_run_leaves_a_new_file_out`.
