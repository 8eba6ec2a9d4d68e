# Input that a write left out was marked as done

**Found by** an independent check (a model).

**How it showed.** A file came while a run was unfinished. The restarted program listed it with Polars, the append above the run left it out, and the
program reported it as done.

**Cause.** A write kept its first files unless the program was seen to list or mark the new ones. Native code and S3 are not seen.

**Fix.** An append never leaves input out. It is refused, so a program that appends from a growing folder and then trains needs its listing in `dl.once`.

An overwrite above the run, and the run itself, still leave a file out, but the program's native listings are now seen. The run's note names the folders that
its queries read, and a later attempt asks `fanotify` for their opens. Python announces each of its own, so any further one is native. Taking the folders
from the notes of writes and calls was tried first, and missed the run's own input. It costs a refusal for a program that scans its growing input with Polars.

**Still open.** A listing in a task, or on S3 by native code, and another program's marks. Refusing every write was built (2662f2ab), and let the watch
for marks go. It was undone, since it refused the plainest night, which stages a growing folder and trains on that, after any loss of its machine. And it
left the run's own input open, which the main job needs.

**Test.** `test_no_append_above_an_unfinished_run_leaves_a_new_file_out` and `tests/data/engine/test_native_listings.py`. `test_input_that_a_task_has_listed_is_not_left_out_of_an_overwrite` is expected to fail.
