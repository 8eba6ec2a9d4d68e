# A program that dropped its steps never finished

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** Rewritten without steps, it did all of its work and exited with 75, although `--redo` named every step.

**Cause.** It tested the steps that had begun, and not those that were kept.

**Fix.** It tests the kept ones.

**Test.** `tests/steps/test_running_again.py`.
