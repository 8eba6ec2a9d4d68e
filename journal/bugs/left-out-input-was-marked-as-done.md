# Input that a write left out was marked as done

**Found by** an independent check (a model).

**How it showed.** A file came while a run was unfinished. The restarted program listed it with Polars, the append above the run left it out, and the
program reported it as done.

**Cause.** A write kept its first files unless the program was seen to list or mark the new ones. Native code and S3 are not seen.

**Fix.** An append never leaves input out. It is refused, so a program that appends from a growing folder and then trains needs its listing in `dl.once`.

**Still open.** An overwrite above the run, and the run itself, still leave such a file out. Refusing every write was built (2662f2ab), and let the watch
for marks go. It was undone, since it refused the plainest night, which stages a growing folder and trains on that, after any loss of its machine. And it
left the run's own input open, which the main job needs. To see native listings was not tried, and would not cover S3.

**Test.** `test_no_append_above_an_unfinished_run_leaves_a_new_file_out`. `test_input_that_native_code_has_listed_is_not_left_out_of_an_overwrite` is expected to fail.
