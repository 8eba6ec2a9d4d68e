# A compiled model stopped each restart

**How it showed.** After a fault, a run with `torch.compile(model)` was refused, since `_torchdynamo_wrapper_id` is an address. No release had this.

**Cause.** An address among set-up's values stops a restart, and PyTorch gives each of its wrappers its own `id`.

**Fix.** That attribute is each process's own, like a name in `__per_process__`.

**Tests.** `test_a_restart_keeps_the_kind_of_kernel`.
