# A kept call returned the old enum

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** After `--redo program`, a kept run's `Verdict.BAD` differed from the script's, and the model was published.

**Cause.** Only the very class of the present program went by name.

**Fix.** A class's id holds the job's nonce and its name, so a step's result names it whichever run of the program made it.

**Test.** `tests/steps/test_settings.py`.
