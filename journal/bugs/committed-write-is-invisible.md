# Readers showed the old rows of a write that had committed

**Found by** an independent check of the new commit (a model).

**How it showed.** A rewrite of its own input was killed between its verdict and its first marker. Readers showed the old rows, so the user ran it
again. That completed the first, and doubled every value twice. No release had this bug.

**Cause.** Readers looked only for markers.

**Fix.** They also complete a staging folder that has a plan. Other libraries show the old rows until then. Putting the markers in before the verdict
would mend that, but a dead writer would then block those libraries for a write that never happens.

**Test.** `tests/data/test_commits.py`: `test_a_write_that_has_committed_shows_before_its_first_marker`.
