# A copy without its receipt shut out a whole one

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A cluster was lost just before a copy's receipt. On the rebuilt one, the run could not be restored, though two intact copies were there.

**Cause.** The run was adopted from its newest completed copy, but restored from its newest whole one.

**Fix.** It is restored from the copy that it was adopted from, unless a whole one is as new.

**Test.** `test_a_copy_that_lacks_only_its_receipt_is_restored_and_not_the_whole_one_before` in `tests/backup/test_evidence.py`.
