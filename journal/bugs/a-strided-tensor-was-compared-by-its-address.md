# A strided tensor was compared by its address

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** With a frozen `channels_last` model, a lost node ended 11 of 12 runs. With `torch.tensor(frame.to_numpy())`, 17 of 40 resumes went on with other features.

**Cause.** Digests were of pickles, and PyTorch's pickle of any tensor but a contiguous one holds the address of its storage.

**Fix.** `digests_by_value` serves arrays, tensors and the objects that hold them. It takes a dense tensor by its elements in order, and any other by its storages' bytes. Digests that had no address in them are unchanged, so 0.6.0's still match with no second code path. For that reason a NumPy array still differs from its copy in the other order. A run of 0.6.0 with such a tensor, [unless it is small](an-old-run-with-a-strided-tensor-was-refused.md), must name it once in `changed`, since its stored digest says nothing.

**Test.** `tests/training/test_kinds_of_memory.py`.
