# A node crashed when its peers changed

**Who found it.** The fault test of seed 91010. The bug came with this round's rule of fencing, and was in no release.

**How it showed.** A node without a leader ended with `IndexError`.

**Cause.** It numbered its peers as a look began, and later took them by number from the newest list, which an answer had shortened.

**Fix.** A look keeps the list that it began with.

**Test.** `tests/node/test_cut_off.py::test_a_look_keeps_the_peers_that_it_began_with`
