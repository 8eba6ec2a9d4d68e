# A restart went on with what was left of its input

**Found by** an independent check (a model).

**How it showed.** A program materialized its inbox, deleted a file, and was lost before it wrote. The restart wrote the other files' rows, with exit code 0.

**Cause.** Only finished writes and saved runs were compared with their input.

**Fix.** `materialize()` notes its first 4,096 files. A restart is refused there if one is gone, and no write or run has ended since. Files that the job
names anew each time do not count. The first form also spared other jobs' tables, and refused a scratch file with a time in its name. It costs one note for each call, and a refusal if another program has removed the file.

**Still open.** A retry passes, since taking a bad file away is the usual way to mend a failed job. So do collected rows: most queries only look at
their input, and a note for each would add a durable write to every `count()`. Neither refusal was built.

**Test.** `tests/data/engine/test_unsaved_rows.py`.
