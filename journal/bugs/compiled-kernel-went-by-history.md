# A compiled model got other bits after a restart

**Found by** an independent check of real training programs (a model).

**How it showed.** After a resume 392 numbers differed, and a lost member could end the run with `GangFailedError`.

**Cause.** PyTorch compiles for fixed shapes until a process meets a second one, such as the gang's short batch. A new process began with the fixed kernel again, which rounds differently.

**Fix.** Members turn `automatic_dynamic_shapes` off, so a shape always has the same kernel. Each short batch's length costs a compilation, where all shared one. Past its limit of kernels PyTorch would run new shapes uncompiled, which also goes by history. So that limit rises from 8 to 64 and is an error, which advises `dynamic=True`. `deterministic=False` leaves PyTorch's defaults. An independent check (a model) found that `dynamic=True` went by history too, if two lengths were equal at first. So `use_duck_shape` is off as well. It also found that a compiled run of 0.6.0 could no longer resume, so such a run keeps that release's behaviour, and its bug.

**Cost.** We trained a network of two layers on batches of 256, 101 and 100 rows, in one process with an empty cache, three times with each setting. These are CPU times on a loaded host.

| | First shape | Second | Third | A later step |
|---|---|---|---|---|
| PyTorch's defaults | 16–18 s | 4.6–4.9 s | 0 | 1.1–1.3 ms |
| A member's settings | 16–19 s | 4.2–5.3 s | 4.4–4.9 s | 0.9–1.2 ms |

[A later fix](the-65th-shape-ended-a-run.md) replaced the error at 64 shapes.

**Test.** `tests/training/test_torch_compile.py`.
