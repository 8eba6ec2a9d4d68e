# `once` called its function again

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** It repeated a function that had raised, one that a child process had begun before a `--redo`, and one of a job that 0.7.0 had begun. A drain also ended a repeatable step that had called it, which then failed.

**Cause.** A key was marked only in the program's own process, and only against other attempts. Old notes are not read. The note did not pin the attempt.

**Fix.** A key is marked before the call, as a fact that children write too, and pins the attempt. A job with notes of 0.7.0 is refused `once`, and so is a worker's child.

**Test.** `tests/steps/test_running_again.py`.
