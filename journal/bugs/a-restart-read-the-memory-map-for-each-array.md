# A restart read the memory map for each small array

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** A loop that kept 20,000 small sums took 22 s of CPU after a restart.

**Cause.** An unpickled array does not own its memory, so each was looked up in `/proc/self/maps`.

**Fix.** One that lies in Python's own bytes needs no look.

**Test.** `test_a_restored_array_needs_no_look_at_the_memory_map` in `tests/training/test_what_stays_new.py`.
