# A resume was refused if set-up wound its scheduler on

**Found by** a tester of programs that follow the manual of 0.4.0 (a model).

**How it showed.** With `for _ in range(gang.step): scheduler.step()` in set-up, a resume with more epochs raised "the constants of the scheduler have
changed". 0.4.0 was right.

**Cause.** [An edit was sought](resumed-scheduler-at-rate-zero.md) in all that set-up had left in the scheduler, its count and rate included, and both
versions were then stepped equally often.

**Fix.** If the two set-ups left it at different counts, only its other attributes are compared. After a real edit, each version is stepped from
its own count to the saved one. It costs nothing.

**Test.** `tests/training/test_wound_schedulers.py`.
