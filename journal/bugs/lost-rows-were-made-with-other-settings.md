# Lost rows were made with other settings

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A step set a module's variable and returned materialized rows. A retry made them again with the program's value, and failed.

**Cause.** The lineage had no variables.

**Fix.** It keeps its query's setting, and the script's variables of its own.

**Test.** `tests/steps/test_settings.py`.
