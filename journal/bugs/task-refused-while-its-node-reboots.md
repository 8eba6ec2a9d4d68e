# A task was refused while the only node large enough was away

**Found by** an independent check of a recorded history (a model).

**How it showed.** A program that started during a reboot was told that its task "can never run".

**Cause.** It knew only the nodes that it had seen alive.

**Fix.** It also asks the controller for the nodes that may return, as gangs do. It gives one up after 300 s, or when an operator removes it.

**Test.** `tests/runtime/test_waits_for_slots.py`.
