# A finished program ran again after Slurm's warning

**Found by** an independent check of the status and exports (a model).

**How it showed.** After `sbatch --signal=TERM`, an attempt that began after the warning finished and was started again.

**Cause.** Every node notes the SIGTERM, and forgets it only when a program ends there. That end counts as a loss, however late.

**Fix.** None: there was no time, and nothing was tried. The warning should concern only the programs that the node had when it came.

**Test.** `test_a_program_that_began_after_slurms_warning_runs_once`, expected to fail.
