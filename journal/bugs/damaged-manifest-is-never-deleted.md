# A copy with a damaged manifest was never deleted

**Found by** an independent check of the fixes to records and backups (a model), from the code.

**How it showed.** It kept its room after its run was deleted, and so did every leftover part on that node.

**Cause.** Only the manifest said whose it was, and a copy goes only on the controller's word.

**Fix.** A small label beside each bundle now holds the artifact too, whose digest is the bundle's name. It costs one unsynced file for each copy. Such a copy is reported as doubted, and goes like any other. At first the commit note held it, which left out copies that were never committed.
Deleting whatever no record names was rejected, since the records may be the ones that are wrong.

**Test.** `test_a_bundle_whose_manifest_is_damaged_goes_with_its_run` and the next, in `tests/node/test_checkpoint_store.py`.
