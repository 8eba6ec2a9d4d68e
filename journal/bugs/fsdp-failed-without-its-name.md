# FSDP failed without its name

**Found by** an independent check of models (a model).

**How it showed.** `gang.epochs` raised "invalid python storage".

**Cause.** Saved state asks each tensor for its memory, and a `DTensor` has none of its own.

**Fix.** That question refuses a `DTensor` by name, before the first step. A function without a loop saves nothing, and may still use `fully_shard`. The older wrapper is refused as it is made.

**Test.** `test_fsdp_is_refused_by_name`.
