# A query ran for ever on a disk that spoilt its spills

**Found** by an independent check (a model) of the path of a row.

**Seen.** One node gave back zeros for each spill file. A query of 3 s had not ended after 60 s, and no node was shunned.

**Cause.** A damaged object is discarded, so its reader met a missing object, which is nobody's fault. Its task then went back to the node that had its input.

**Fix.** A live node that is found three times to lack outputs is shunned. An output that is lost in that way 16 times, each within a minute of the last, fails its stage with the cause.

**Test.** `tests/data/engine/test_blame.py`.
