# A retry kept a stage whose start a task had trained anew

**Found by** an independent check of the fixes to reruns (a model).

**How it showed.** A task trained a base model, and the program tuned it with `init_from`. After an edit to the task, the retry trained the base again and kept the old tuned model.

**Cause.** By the code, the program's question gets its first answer although a worker has trained that name since.

**Fix.** None yet: it was found too late to test one. A worker's run could count as the program's own last run of the name, but then every restart would train the second stage anew, since the task's run has a new id each time.

**Test.** `test_a_stage_is_trained_again_once_a_task_has_trained_its_start_again` in `tests/training/test_rerun_gaps.py`, which is expected to fail.
