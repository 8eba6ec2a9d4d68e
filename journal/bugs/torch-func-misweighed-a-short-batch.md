# Accumulated gradients of `torch.func` misweighed a short batch

**Found by** a developer, as what [an earlier fix](debts-went-by-the-gangs-count.md) left.

**How it showed.** If a loop added such gradients to `.grad` over several batches, an epoch's short batch had the wrong weight.

**Cause.** `torch.func` does call `autograd.grad`, but with wrappers of detached views, which were not known for parameters.

**Fix.** The wrappers are taken off, and a view stands for the parameter that has its memory. Results under `vmap` are summed. To find the parameters takes a search of the process's objects, at the first call and once for each shape of input that is no parameter. Recording each parameter as it is made was rejected, since it would replace a constructor that the compiler knows.

**What is left.** Inside compiled code, `torch.func` makes no call that can be seen. Its gradients count by the rank's rows, like [those in a variable](own-mean-of-gradients-was-misweighed.md).

**Test.** `test_gradients_of_torch_func_have_their_batches_weights_also_after_a_restart`.
