# Lightning counted a batch twice after a resume

**Found by** an independent check of real training programs (a model).

**How it showed.** With accumulation, a resume that raised `max_steps` within an epoch changed 109 of 161 weights.

**Cause.** The loop took one more batch before it saw that Lightning was done. Its rows stayed in the saved count, and the resume added them again.

**Fix.** The loop takes those rows back. It costs nothing. A checkpoint that 0.6.0 saved still has them, for one update.

**Test.** `test_more_steps_within_an_epoch_give_the_bits_of_one_accumulating_run`.
