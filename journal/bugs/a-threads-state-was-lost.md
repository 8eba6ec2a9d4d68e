# A thread's state was lost

**Found by** a review of the manual (a model).

**Cause.** A checkpoint holds the training function's frames, and not those of other threads. After a restart, a thread that set-up starts began from its top.

**Fix.** No checkpoint is taken while another thread has the user's code on its stack, unless `gang.declare_thread` names it. State in native code, a library's globals or a server cannot be seen, and has to be tracked.

**Test.** `test_other_threads.py`, and `test_drained_state.py` for tracked state.
