# A named edit missed a tuple's item or a tensor's flag

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** Under `OneCycleLR`, a named edit of Adam's second beta was dropped in silence. A named edit of `requires_grad` was refused for a trained layer.

**Cause.** A part was judged by what held it. The scheduler rewrote the tuple, and every edit inside a scheduled optimiser counted as applied. The loop had changed the tensor, so its flag counted as changed.

**Fix.** A tuple's item that still has its first value takes the edit. Only the keys that schedulers set count as followed. A tensor's flag and hooks are compared by themselves.

**Test.** `tests/training/test_edits_apply.py`.
