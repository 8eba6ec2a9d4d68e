# Slurm ended the job for one machine

**Found by** an independent check (a model).

**Cause.** `--no-kill` was given to `srun`, and the allocation needs it too. No test had Slurm itself declare a machine down.

**Fix.** The script and the manual have it.

**Test.** `tests/cli/test_slurm.py`.
