# A stage that a retry had dropped kept the name

**Found by** an independent check of retries (a model).

**How it showed.** The second of two runs under one name spoiled the model. The retry left it out, by an edit or a setting, and the name still gave that run.

**Cause.** A dropped stage looks like one that the program skips because it has finished.

**Fix.** A run notes the script's expressions that called it. If one is gone, the run no longer has the name. If they are there, but the script above them, a module or an `--env` value has changed, nobody can know: a load is refused, and so is the job's end, with the command that deletes the run. That also stops a program that skips a later stage by its own marks after such an edit. A stage that a data file switches off still counts as skipped, since that file may be the mark.

**Test.** The tests of stages in `tests/training/test_skipped_rounds.py`.
