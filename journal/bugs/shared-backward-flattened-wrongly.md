# `shared_backward` gave wrong gradients

**Found by** an independent check of real training programs (a model).

**How it showed.** With `channels_last` and a fused Adam, weights ended 0.52 from PyTorch's. A complex parameter ended 2.3 away.

**Cause.** It had its own way to flatten gradients, which made them contiguous and real. A fused optimiser reads a gradient in its parameter's layout.

**Fix.** `torch/flat.py` serves it and `average_gradients`. That costs one more copy of the gradients in each step. `weigh_by_rows` takes complex buckets too.

**Test.** `test_every_layout_and_type` in `tests/training/test_torch_gradients.py`.
