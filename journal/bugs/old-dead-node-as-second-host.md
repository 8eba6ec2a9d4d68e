# An upgraded single host waited for a second

**Found by** an independent check of the fixes to records and backups (a model).

**How it showed.** After the upgrade no gang started, because of a node that had last run before some reboot.

**Cause.** A host is known by its boot id, and 0.4.0 did not note when that changed.

**Fix.** A node that last joined under an earlier release belongs to the live host that has its IP address. Newer records are not judged so, since they follow each reboot.

**Test.** `test_a_node_that_an_earlier_release_last_saw_before_a_reboot_is_no_second_host` in `tests/control/test_copies.py`.
