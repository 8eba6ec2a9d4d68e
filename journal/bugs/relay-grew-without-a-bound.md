# A new copy's relay kept sums without a bound

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** While the program was paused, a node grew by 100 MB a second.

**Cause.** Only the program checked the backlog, and left out the sums kept for a second try.

**Fix.** The relay counts both, and ends itself at 1.125 GiB. That is still far over a node's documented bound, so the
bug is only partly fixed. A lower limit would keep gangs with large gradients from getting copies. Spilling the sums has
not been tried.

**Test.** `tests/training/test_open_copy_bugs.py`: the first test, of which one case is expected to fail.
