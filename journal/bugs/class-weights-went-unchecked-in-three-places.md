# Class weights counted by rows in compiled code, `shared_backward` and plain DDP

**Found by** the known issues of 0.8.0.

**How it showed.** The model depended on `workers`, with no error.

**Cause.** The check of divisors ran only in `average_gradients` and `weigh_by_rows`, and passed over a compiled function.

**Fix.** A loss that compiled code reduces to one number must be stated. Plain DDP runs the check after its backward pass, in one small exchange. `shared_backward` adds digests of its pieces' divisors to its sum, and takes `mean_by` as the weight of a piece.

**Test.** `test_pieces_refuse_a_mean_that_is_not` in `tests/training/test_stated_means.py`. `tests/training/test_torch_losses.py` has the cases `compiled` and `no hook`.
