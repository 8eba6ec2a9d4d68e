# Two collectives of `torch.distributed` failed

**Found by** an independent check of the manual (a model).

**How it showed.** `all_reduce_coalesced` and `all_gather_coalesced` raised "No backend type".

**Cause.** The process group lacked them.

**Fix.** Each makes one call for each tensor. PyTorch itself allows `monitored_barrier` only with Gloo.

**Test.** `test_coalesced_calls`.
