# Three runs of 0.8.0 did not resume as before

**Found by** an independent check of the fixes (a model).

**How it showed.** One was refused for a namesake that no code read again. One stopped, since its repeated step had other digests. One got a lost step's line twice. No release had these.

**Cause.** Names now follow further than the stored digests did, and no size of an older checkpoint was cut at.

**Fix.** An unused namesake yields to a used one. Summaries have version 3, and older steps are not compared. An older checkpoint's size is believed for a file that is open.

**Test.** `tests/formats/test_summaries.py`, and `beside_a_namesake_that_is_not_used_again` in `tests/training/test_rebound_names.py`.
