# `--redo` repeated a finished append

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** Following a refusal's advice to add `--redo add` doubled an append, with no word on the write.

**Cause.** Only an unfinished step's writes had to be named.

**Fix.** Each stored write that a redone step has made must be named.

**Test.** `tests/steps/test_running_again.py`.
