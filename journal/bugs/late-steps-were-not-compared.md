# Only three repeated steps were compared

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A native generator that was used in every tenth step, and a file that lost steps had written, gave other
weights after a restart, with exit code 0.

**Cause.** Steps were recorded only just after a checkpoint.

**Fix.** Rank 0 also records later steps, for 0.5% of the time and after each file that the loop writes. The next generation
compares the last of them, and takes no checkpoint by the clock before that. A file that each repeat rewrites looked like a timing
at first, so an array that changed and repeated in the first steps is never taken for one. A running hash of the sums was
rejected, since the weights can differ while the sums do not. The run stops and is not put right: such state cannot be rewound.
Rank 0's own records call no `state_dict` that the user wrote, since one with an effect parted the ranks.

**Test.** `tests/training/test_lost_steps.py`.
