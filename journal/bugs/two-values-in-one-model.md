# A restarted run mixed two values

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A random search drew a new decay after its machine was lost, and reported it beside a model that had
been trained with both.

**Cause.** Any value of an unfinished named run could differ if a few repeated steps agreed, and the decay mattered only
at an epoch's end.

**Fix.** Only fresh names, readings of clocks, long ids and the process's id get that trial. Any other value raises
`ResumeError` with its name, and the checkpoint is kept. So does a failed trial, where 0.4.0 began again at step 0. A
finished run is still trained anew, with a message: that mixes nothing, and the call may be a program's next round. A
second check (a model) found that the first version also failed runs with no checkpoint, and runs that only print the
time but cannot be compared. The former begin anew, and the latter go on unless a date or a ref differs.
An admitted value that matters only in a step that is not compared is still mixed. Only taking that step shows it. Refusing
would cost every run with a log tag its checkpoint, and giving `fn` its old value would part it from the program, which
looks for its files under the new one.

**Test.** `test_an_unfinished_named_run_goes_on_or_is_refused` in `tests/training/test_rerun_values.py`.
