# Slurm's warning signal left the job idle

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After `sbatch --signal`, the program or all nodes were dead, and the job waited for its time limit.

**Cause.** A node reported no program's end after a SIGTERM, and died of SIGUSR1.

**Fix.** SIGUSR1 and SIGUSR2 are ignored. A program that ends after a SIGTERM starts again if its node is still there 10 s later.

**Test.** `tests/cli/test_slurm.py`: `test_a_job_goes_on_after_warning_signals`.
