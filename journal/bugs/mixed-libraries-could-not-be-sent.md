# `submit` refused `DRUMLINE_MIXED_LIBRARIES`

**Found by** an independent check of the launchers (a model).

**How it showed.** A documented upgrade step failed.

**Cause.** It was not among Drumline's variables that `--env` allows.

**Fix.** It is. The manual names no other that a program should be given.

**Test.** `tests/cli/test_jobs.py`: `test_a_job_can_be_given_its_mixed_libraries`.
