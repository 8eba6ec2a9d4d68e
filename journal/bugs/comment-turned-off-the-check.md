# A comment turned off the check of repeated steps

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A resume that had lost state went on with one printed line, because a comment had been added to a module.

**Cause.** Modules were compared by their bytes.

**Fix.** They are compared by their syntax trees. The digests that 0.4.0 stored are still accepted. It costs one parse of each
module.

**Test.** `tests/training/test_lost_steps.py`.
