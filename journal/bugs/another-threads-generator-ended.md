# A snapshot failed when another thread's generator ended

**Found by** a developer of the training loop (a model).

**How it showed.** A search of the process's generators could raise `AttributeError` for a frame that was `None`. The second place, the search of
context managers, was found by reading the code.

**Cause.** Both asked whether a generator was under way, and then for its frame. Another thread can end it in between.

**Fix.** The frame is read once, and may be `None`. It costs nothing.

**Test.** `tests/training/test_other_threads.py`.
