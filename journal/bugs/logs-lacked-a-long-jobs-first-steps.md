# `logs` lacked a long job's first steps

**Who found it.** An independent check (a model) of the limits of size.

**How it showed.** A job of 205 steps had lost the output of its first ones when it ended.

**Cause.** A node kept 200 files, and each step has one.

**Fix.** It keeps those of 200 jobs.

**Test.** `test_a_jobs_logs_count_as_one_however_many_steps_it_has` in `tests/node/test_program_log.py`.
