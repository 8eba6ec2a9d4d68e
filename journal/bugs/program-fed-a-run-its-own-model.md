# The program fed a run the model that it had saved

**Found by** an independent check (a model).

**How it showed.** `np.load`, `train` and `np.save` on one file trained twice after a restart or a requeue, with exit code 0.

**Cause.** Only the files that workers read were watched, and another array just began a new run.

**Fix.** A run that takes a finished one's place is refused if the program has opened a file that changed between that run's end and its try's end. Native code reads unseen, so it is also refused if an array or a model differs though nothing was edited. That costs a refusal for an unseeded array, which used to be trained again.

**Test.** `tests/training/test_programs_own_files.py`.
