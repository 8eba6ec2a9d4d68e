# Over eight results of `autograd.grad` misweighed a short batch

**Found by** an independent check of [an earlier fix](debts-went-by-the-gangs-count.md) (a model).

**How it showed.** A loop took ten tasks' gradients and added them afterwards. An accumulated gradient was -0.923 for -1.114, with no error.

**Cause.** To bound memory, a parameter kept eight results of an uneven batch. The ninth dropped them.

**Fix.** No result is dropped. A parameter keeps 8 to 64, as many as fit in 2^22 numbers, and further ones are added to the last. That is exact if the loop gives those one weight. If it does not, and the gradient is more than 1% from any mix of what was kept, an accumulation is refused with what to write. Keeping all was rejected, since a loop with a gradient for each row would then hold hundreds of copies of its model.

**Test.** `test_many_results_of_grad_are_added_at_once` and the test below it.
