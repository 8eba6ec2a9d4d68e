# Times from different clocks were compared

**Found by** an independent check (a model).

**How it showed.** With a file server's clock behind, a restart trained on its own model. With the controller's behind, a retry kept stale work.

**Cause.** Notes had the host's time, files their server's, and a try's end the controller's.

**Fix.** Notes use the controller's clock, which each attempt reads once. A file's time is converted by one temporary file for each file system, and a node says its own time with those of its files. Differences under 50 ms count as none, so clocks that are in step behave as before. Not covered: a clock that is set, or a leader with another clock, between two attempts; and the times at which libraries were installed.

**Test.** The two tests with `shift_clocks`, in `tests/training/test_retry_surroundings.py`.
