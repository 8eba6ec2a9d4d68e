# `--redo program` kept a step of an edited module

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A module outside the script's folder was edited, and the redone job combined old features with new code.

**Cause.** Only the submitted files and the modules' variables were compared.

**Fix.** The program's whole setting is compared. Each step also logs a digest of the modules that only it or its workers imported.

**Test.** `tests/steps/test_settings.py`.
