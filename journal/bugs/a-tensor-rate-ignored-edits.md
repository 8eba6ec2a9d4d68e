# A rate that is a tensor ignored named edits

**Found by** an independent check (a model) of PyTorch programs.

**How it showed.** With `Adam(..., torch.tensor(0.1))`, a cosine run that was extended trained on at rate 0, and a named new rate did not apply.

**Cause.** A scheduler is stepped again from the plain values that set-up gave it, and a tensor did not count as one.

**Fix.** A tensor of one number counts, and the new rate is put into it in place. An earlier checkpoint lacks those, and is taken to have had today's. A second check found that a tracked optimiser's rate was then overwritten as a constant. One that a scheduler sets no longer is.

**Test.** `test_a_rate_that_is_a_tensor_follows_an_edit` in `tests/training/test_wound_schedulers.py`.
