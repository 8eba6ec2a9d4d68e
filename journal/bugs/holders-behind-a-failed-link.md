# A run failed though its checkpoint's holders were alive

**Found by** an independent check of the fixes under link faults (a model). The members' case was found by a model that looked for the same mistake elsewhere.

**How it showed.** With only the program's links to the holders down for a minute, a resume failed after 30 s. With only a member's links to them down, the gang used up its restarts in under a minute.

**Cause.** The program asked the controller whether a node was away, and the controller heard them all. A gang went back to the node that had just failed to read.

**Fix.** A read waits 300 s while any holder does not answer, and 30 s only if all answer with a bad copy. If the program can read what a member could not, that counts against the member's node as a crash does, so the gang moves after the second.
Still open: if all nodes with room are cut off from the holders, or many are, the restarts run out and the run fails by name. Waiting without using restarts needs a probe of those links, as there is for a gang's own.

**Test.** `tests/training/test_absent_holders.py`, where the open case is an expected failure.
