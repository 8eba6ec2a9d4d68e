# A rebooted single host waited for a second

**Found by** an independent check of the fixes to records and backups (a model). 0.4.0 did not wait.

**How it showed.** A single host booted again, and its nodes joined under new ids. No gang started until the old ids were removed.

**Cause.** A host's name is its boot id, and only a node that returned under its old id linked two boots.

**Fix.** A cluster spans hosts once two have run in it together. Until then, a host that joins while no node is alive takes the place of the one before. That is undone if a node of the earlier boot reports after all.
So a cluster whose only host is replaced by another machine saves on that one, as it did on the first. Comparing IP addresses or `/etc/machine-id` was rejected: a boot can change the first, and cloned machines share the second.
In a cluster of several hosts, the old ids still count as a host until they are removed, which shows only once all other hosts are. The gang's wait names them. That is kept because the old bug was worse: 0.4.0 saved on one host of two, and lost the model with it.

**Second fix, in 0.6.0.** A default id has the host's address in it, so new ids mostly come from a new address, with the same folders. A folder knows the id under which it last heard a heartbeat, which is evidence and no guess:
that id is now removed, and its host linked to the new boot. Making "two hosts" a setting was rejected, since a cluster that forgot it would save on one. With a new name, address and folder, a host cannot be told from a third.

**Test.** `tests/control/test_copies.py`: the tests of a single host's boots, and those that follow them.
