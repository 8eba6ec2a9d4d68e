# A code was taken for a schedule's length

**Found by** an independent check of the trainers (a model).

**How it showed.** A resize was refused because one id in a list equalled the run's length in steps.

**Cause.** Any constant of that value counted.

**Fix.** Entries of lists, and of dicts of 100 or more, do not. A length that is kept only in a list now goes unnoticed, as in
0.4.0.

**Test.** It went with that fix, when [one rule](../sharing-slots.md) replaced the guessing.
