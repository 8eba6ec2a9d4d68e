# A run was kept though its seed had changed

**Found by** an independent check (a model).

**How it showed.** A seed from the clock hashed a feature. The finished run was kept, and scoring used the new seed. An
unfinished run likewise kept its first long id, date or float32. If a new id changed its epochs, a race decided whether
it went on.

**Cause.** Fresh values were accepted with no check, and others by their looks.

**Fix.** Only a value that the attempt drew or read from the clock may differ, and only if the first steps come out the
same, with the same number of epochs. The trial may write no rows, and the run's files are put back after it. It costs
three steps, and for a finished run the making of their input. A label that first matters after step 3 still passes.

**Test.** `tests/training/test_passed_runs.py`, and `test_an_unfinished_named_run_goes_on_or_is_refused` in
`tests/training/test_rerun_values.py`.
