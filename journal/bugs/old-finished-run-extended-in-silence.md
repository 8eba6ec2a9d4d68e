# A finished run of 0.5.0 went on from what the code below its loop left

**How it showed.** A run that ended with `weights *= 100` below its loop was given a second epoch, and returned 40,400 where a straight run gives 800.

**Cause.** That release took the final checkpoint when the function returned. It has no copy of the loop's end, and does not say whether anything changed in between.

**Fix.** The right answer cannot be known, so such a run goes on only with `changed=["exit"]`. A resume that adds no steps still returns the saved result.

**Tried and dropped.** Refusing a trainer's first further step too. A Lightning run that real 0.5.0 had finished gave the right 800, since it kept its weights at the loop's end, so that refused an ordinary program for nothing. So that step is refused only if an object other than the model or an encoder is tracked beside the trainer.

**Test.** `tests/training/test_old_endings.py`. The same program was also finished by real 0.5.0 and extended by this code.
