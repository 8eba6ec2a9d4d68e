# A lost result with a PyTorch tensor in it was never made again

**Found by** an independent check of a recorded history (a model).

**How it showed.** A deterministic task returned a tensor or a `state_dict` of over 100 KB, and its node was lost. `dl.get` raised `DataLostError`, and said that running the task again gave a different value. 0.4.0 did so too.

**Cause.** A result that is made again must have the same bytes. PyTorch's pickle of a storage uses the storage's address as a key.

**Fix.** That key is replaced by `0`, and PyTorch loads the value as before. It costs one more copy of a tensor's bytes when it is sent.
PyTorch's zip format has no address in it, but a tensor that is loaded from it cannot be resized.

**Test.** `test_lost_tensors_are_recomputed` in `tests/runtime/test_faults.py`, and `test_equal_tensors_have_equal_digests` in `test_keeping_values.py`.
