# A name gave another job's model

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A step trained in a private cluster. The next loaded that name, and got another job's model.

**Cause.** The log had a bare `r1`, and every cluster counts from there.

**Fix.** The log has the private cluster's folder too. The run is read from there, or refused if that is out of reach.

**Test.** `tests/steps/test_running_again.py`.
