# A task looked a kept name up again

**Found by** an independent check (a model), by reading the code, before any release had it.

`dl.kept` was refused in gangs and in datasets' functions, but tasks and actors also run again after a loss. One whose program had replaced the name meanwhile would give another result than in a calm run. It is now refused in every worker, and in a worker's child.

**Test.** `test_a_worker_reads_the_programs_version_and_cannot_look_a_name_up` in `tests/data/test_kept_rows.py`.
