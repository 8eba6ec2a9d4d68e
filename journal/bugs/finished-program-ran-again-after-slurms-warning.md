# A finished program ran again after Slurm's warning

**Found by** an independent check of the status and exports (a model).

**How it showed.** After `sbatch --signal=TERM`, an attempt that began after the warning finished and was started again.

**Cause.** Every node noted the SIGTERM, and forgot it only when a program ended there. That end counted as a loss, however late.

**Fix.** The warning concerns the programs that had begun on the node when it came, and no others. Those start again whatever their exit code: one that handles the signal and exits with 0 may have stopped early, and nothing tells it from one that went on to its end.

**Test.** `test_a_program_that_began_after_slurms_warning_runs_once` in `tests/cli/test_slurm.py`.
