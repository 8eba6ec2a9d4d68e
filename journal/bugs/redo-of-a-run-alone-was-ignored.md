# `--redo` of a run alone was ignored

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** `--redo RUN` without its step was accepted, and the run went on from its checkpoint.

**Cause.** The name only lifted a refusal, which nothing had raised.

**Fix.** A name whose step is kept is refused, with the step to add.

**Test.** `tests/steps/test_running_again.py`.
