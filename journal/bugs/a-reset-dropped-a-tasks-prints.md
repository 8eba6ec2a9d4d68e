# A reset dropped some of a task's prints

**Found by** an independent check (a model).

**How it showed.** A few of 1,000 lines were missing after 20 resets, with no note.

**Cause.** A task now outlasts a reset, but its node sent each line only once.

**Fix.** Lines are numbered. A node keeps about 256 KiB of each worker's newest ones, and repeats them on a new connection. The program skips those that it has, and says how many are missing. A worker that ends before the program has connected again can still lose its last lines, and then counts as lost with its machine.

**Test.** `test_prints_that_a_reset_has_taken_are_sent_again` and `test_those_that_the_node_no_longer_has_are_counted`.
