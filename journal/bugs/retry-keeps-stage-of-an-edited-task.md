# A retry kept a stage whose start a task had trained anew

**Found by** an independent check of the fixes to reruns (a model).

**How it showed.** A task trained a base model, and the program tuned it with `init_from`. After an edit to the task, the retry trained the base again and kept the old tuned model.

**Cause.** The program's question got its first answer although a worker had trained that name since.

**Fix.** A retry asks again if a task or actor has just given the name other tracked state. The task's run has a new id each time, so the two checkpoints are compared by their digests, and an unchanged retry keeps its later stages. That costs two reads of a manifest. If the task's training is not deterministic, each retry trains the later stage anew. After a lost machine the first answer stands, so that no run goes back to step 0.

**Test.** `test_a_stage_is_trained_again_once_a_task_has_changed_its_start` and the next, in `tests/training/test_stages.py`.
