# A run stayed open with nobody to drive it

**Found by** an independent check of suspected losses (a model).

**How it showed.** `resume=True` said that the run was still running, after Ctrl-C with no leader, after Ctrl-C in the
first moments of `train`, or after a program with a process pool was killed.
It said the same to a task that ran again after a crash.

**Cause.** The request that ends a run was given up after 3 s, or never sent. A forked child kept the program's socket
to the controller open.

**Fix.** The request goes on in the background, and is also sent for a run that was only just asked for. A forked child
drops its copy of the socket.
A run that a task or actor opened is failed when that worker's lease ends.

**Test.** The last four tests in `tests/training/test_resumed_rows.py`.
