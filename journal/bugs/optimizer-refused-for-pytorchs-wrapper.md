# A script's optimizer was refused for PyTorch's own wrapper

**Found** by an independent check (a model). It was right in 0.8.0.

**Seen.** A task or a run could not return a value that used a script's subclass of `torch.optim.Optimizer`, since it "had changed `Sign.step`".

**Cause.** PyTorch wraps the class's `step` when the first instance is made.

**Fix.** A method is compared without the wrappers that libraries have put around it.

**Left.** A cache that a read fills in one of the script's objects is still refused: a `cached_property`, or one in a sparse matrix, a pandas index of dates or a PyTorch distribution. It adds an attribute just as a fit does, so the object must be listed in `__per_process__`.

**Test.** `test_a_result_may_be_an_optimizer_whose_step_pytorch_has_wrapped` in `tests/runtime/test_one_script.py`.
