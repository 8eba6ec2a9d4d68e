# A handled error skipped all steps

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** Under plain `python`, no step ran and the exit code was 0, if native code had printed an error that it handled.

**Cause.** That sets `sys.last_value`, which was taken for the error that ended the program.

**Fix.** A script whose outermost frame has returned has run to its end, whatever that holds.

**Test.** `tests/steps/test_results.py`.
