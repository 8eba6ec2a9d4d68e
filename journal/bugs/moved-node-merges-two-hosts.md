# A node that moved made two hosts count as one

**Found by** a reading of the fix for checkpoints on one host (a model).

**How it showed.** With one host of two away, one of its nodes came back on the other under its own service name. Checkpoints were then confirmed on one host.

**Cause.** An unchanged address was taken for proof of a reboot.

**Fix.** A host that the records know is taken for the old one after a reboot only if the nodes that are there already have the old one's address.

**Test.** `test_a_node_that_takes_its_address_to_the_other_host_does_not_make_the_two_one` in `tests/control/test_copies.py`.
