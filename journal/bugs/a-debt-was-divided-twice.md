# Dividing a sum of `autograd.grad`'s results misweighed a short batch

**Found by** an independent check of the trainers' fixes (a model).

**How it showed.** `p.grad += g` for each batch and then `p.grad /= batches` was 5% off, silently, if the last batch was uneven.

**Cause.** `_after_adding_by_hand` gives a debt that fits the divided gradient, and a norm from which the divisor can be read. `_follow` read the divisor, and applied it to the debt again.

**Fix.** `_follow` still reports the divisor, but leaves such a debt as it is. That costs nothing.

**What is left.** A parameter of a single number does not show how much of it is the earlier gradient, so the division is taken for a weight of the last result. A running mean in `.grad` has no division by the rank's rows to see, and is weighed as a sum of batches. We tried taking a gradient for a running mean if the earlier one's share in it equals the earlier rows' share. That was exact for a parameter of six numbers, and still 1 to 9% off for a single number. By its rule, any scaling before the averaging hides the mean again, and a decay that happens to equal that share passes for one. So it was not kept: it is one more guess from numbers, beside loops that are exact today. `torch.func` has [its own entry](torch-func-misweighed-a-short-batch.md).

**Test.** `test_a_mean_that_the_loop_makes_in_grad`, where what is left is expected to fail.
