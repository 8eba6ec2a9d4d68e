# Readers showed the old rows of a write that had committed

**Found by** an independent check of the new commit (a model).

**How it showed.** A rewrite of its own input was killed between its verdict and its first marker. Readers showed the old rows, so the user ran it
again. That completed the first, and doubled every value twice. No release had this bug.

**Cause.** Readers looked only for markers.

**Fix.** They also complete a staging folder that has a plan. Other libraries still showed the old rows until then, so the markers now go in before the verdict. We first
rejected that, since a dead writer then blocks those libraries, until the next write, for a write that never happened. But that error names its cause, and the old rows were silent.
Drumline's readers pass over such markers. They do not remove them, since that would stop a writer that is only slow. One marker in the top folder would not do, since a partition can be read alone.

**Test.** `tests/data/test_commits.py`: `test_a_write_that_has_committed_shows_before_its_first_file` and `test_other_libraries_never_show_other_rows_than_drumline`.
