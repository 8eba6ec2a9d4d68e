# A killed controller ended a Slurm job

**Found by** a check of the limits that the manual listed (a model).

**How it showed.** The command exited with 69 after two minutes.

**Cause.** The launcher did not watch its controller.

**Fix.** It starts a killed one again, on the same folder.

**Test.** `tests/cli/test_slurm.py`: `test_a_killed_controller_starts_again`.
