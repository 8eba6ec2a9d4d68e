# A cancel missed a grandchild

**Found by** an independent check of suspected losses (a model).

**How it showed.** A task ran to its end if the task that started it had already returned.

**Cause.** The cancel went only through tasks that were pending.

**Fix.** A task that ends hands its pending children to its parent.

**Test.** `tests/runtime/test_keeping_values.py`: `test_a_cancel_reaches_a_grandchild_whose_parent_has_finished`.
