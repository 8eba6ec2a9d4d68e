# Stored calls ran in the last folder

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A step entered each city's folder and called `dl.later`. Every run read the last city's file.

**Cause.** The folder and the libraries' settings were read at the step's end, for the one process that makes all calls.

**Fix.** Each call takes its whole setting at `dl.later`. Calls that disagree on the environment or the umask are refused. See [one script in each process](../one-script.md).

**Test.** `tests/steps/test_settings.py`.
