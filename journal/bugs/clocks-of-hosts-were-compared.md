# Times from different clocks were compared

**Found by** an independent check (a model).

**How it showed.** With a file server's clock behind, a restart trained on its own model. With the controller's behind, a retry kept stale work.

**Cause.** Notes had the host's time, files their server's, and a try's end the controller's.

**Fix.** Notes use the controller's clock, which each attempt reads once. A file's time is converted by one temporary file for each file system, and a node says its own time with those of its files. Differences under 50 ms count as none, so clocks that are in step behave as before. Not covered: the times at which libraries were installed.

**Open.** The controller's clock may be set between two attempts, or a new leader may have another. A clock that never goes back was tried: each leader went on from the last event's time.
A retry then noticed a file that came after the leader's start, but still missed one that came 15 s before it, since no leader can know how long none led. Every time shown stayed an hour wrong, too.
A whole fix would compare counts and digests in place of times, in every note. There was no time for that.

**Test.** The tests with `shift_clocks`, in `tests/training/test_retry_surroundings.py`. One is an expected failure.
