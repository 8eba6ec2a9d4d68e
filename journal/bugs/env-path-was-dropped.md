# `--env PATH` was dropped for a job with its own libraries

**Found by** an independent check of the launchers (a model).

**How it showed.** The program and its tasks ran the node's tool.

**Cause.** The interpreter's folder was put before the node's `PATH`, and the result laid over the job's.

**Fix.** It goes before the job's `PATH`.

**Test.** `tests/cli/test_libraries.py`: `test_a_jobs_own_path_follows_its_interpreters_folder`.
