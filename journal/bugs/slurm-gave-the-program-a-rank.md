# Under Slurm, a program had its node's rank

**Found by** an independent check of the operator's tools (a model).

**How it showed.** Lightning's loggers wrote nothing if the program ran on the second machine.

**Cause.** The variables of the nodes' `srun` reached programs and workers.

**Fix.** Each node drops those of its step and task.

**Test.** `tests/cli/test_slurm.py`: `test_a_program_and_its_workers_get_no_rank_from_slurm`.
