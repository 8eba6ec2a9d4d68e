# An exception in the loop crashed the member

**Found by** an independent check of upgrades and the operator's tools (a model).

**How it showed.** `w[:] = 0.9 * w - gradient(batch)`, where the call raised, ended the process with signal 11 in every generation. The user saw no
traceback, and a function that caught the exception outside its loops failed too. 0.4.0 was right.

**Cause.** An exception frees a frame's operands, and then its iterators. Closing the epochs looked at the frame's variables,
[operands included](operands-of-a-waiting-call.md). The frame still pointed to the call that had raised, so freed slots were read as objects.

**Fix.** While an iterator closes, operands are read only from frames that wait for a plain function which had asked for an epoch or a batch, and
is still running. Such a frame cannot have moved. A generator proves nothing, since closing it runs it too. It costs nothing.

**Test.** `tests/training/test_raising_loops.py`.
