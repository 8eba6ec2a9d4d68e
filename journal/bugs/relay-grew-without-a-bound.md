# A new copy's relay kept sums without a bound

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** While the program was paused, a node grew by 100 MB a second.

**Cause.** Only the program checked the backlog, and left out the sums kept for a second try.

**Fix.** The relay counts both, and ends itself at 1.125 GiB. It writes what is over 64 MiB to unnamed files on its node's disk, so the check's relay stays at 133 MB, where it had reached 1,016. A lower limit would keep gangs with large gradients from getting copies. If the disk refuses a sum, it stays in memory.

**Test.** `tests/training/test_missed_sums.py`: `test_a_new_copys_relay_keeps_its_backlog_on_disk_and_gives_up_at_a_bound`. It replaces a test that asked the relay to give up at 150 MiB.
