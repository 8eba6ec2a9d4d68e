# A table's half-written copy filled the disk

**Found by** an independent check of a recorded history (a model).

**How it showed.** Scoring moved to another node, but the job's next run could not save.

**Cause.** The draft stayed when its writing failed.

**Fix.** It is deleted on any error. The disk is still full for a moment, since room is not checked first.

**Test.** `test_a_copy_that_fails_leaves_nothing`.
