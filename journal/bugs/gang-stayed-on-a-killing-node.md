# A gang stayed on a node that killed its members

**How it showed.** It used up its restarts, though shunned nodes had room.

**Cause.** Placement ranked shunned nodes below all others.

**Fix.** A node on which this job's members keep dying is left out first, if the rest of its kind of processor have room. A shunned node may cost time, but that one ends the run.

**Test.** `tests/control/test_trouble.py`.
