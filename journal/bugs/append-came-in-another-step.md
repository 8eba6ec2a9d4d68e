# An append came again in another step

**Found by** an independent check (a model).

**How it showed.** A restarted gang doubled rows that a thread had appended. The same happened if the clock chose the step.

**Cause.** A gang's write is known by its step, and one in another step counted as new.

**Fix.** Each write carries the step of the gang's checkpoint. An append is refused while the table holds one from a lost step, of the same call and rank, to which the gang has not come again. Which rows are repeats cannot be known. A thread that set-up starts, and whose first append came before the checkpoint, is still missed.

**Test.** `tests/data/engine/test_workers_appends.py`.
