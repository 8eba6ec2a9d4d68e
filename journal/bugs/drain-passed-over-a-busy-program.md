# A drain passed over a busy program after a change of leader

**Found by** an independent check of a recorded history (a model).

**How it showed.** A program was in a long native call while the leader changed. `drain` returned after 10 s, and the job then lost values.

**Cause.** A new leader expected a program to attach within 10 s, though its job lives on.

**Fix.** A drain waits for every program that may have rows, until it attaches or ends. So one that closed its session under the earlier leader holds a drain up until it exits.

**Test.** `tests/control/test_trouble.py`.
