# A step died on a node without its folder

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** The program's node had the folder of the `submit`, and a step on another died of `FileNotFoundError`.

**Cause.** Steps go to the nodes in turn.

**Fix.** Such a process ends before the step begins, and the controller prefers the nodes on which the job has had clean ends. A fallback to the node's own copy was rejected: the step would miss the earlier steps' files in silence.

**Test.** `tests/steps/test_folders.py`.
