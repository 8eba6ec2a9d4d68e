# A retry kept the student of the old teacher

**Found by** an independent check of retries (a model).

**How it showed.** A student's `fn` or `map_batches` function loaded a teacher by name. The teacher was mended and the key retried, and the old student was returned with exit code 0. After a first fix, an unchanged retry trained again whenever any query had loaded another job's model.

**Cause.** The program noted nothing of what it told its workers. The first fix noted only the job's own runs, and took any other load for a change.

**Fix.** Each run and write notes the run and step that each name gave its workers, and a retry compares them with what the name gives now. After a lost machine, a run's members get their first answers again. A name that the job goes on to train keeps its first answer, or an old night would be trained on top of a later one. A new run that loads its own name in place of a finished one is refused, as with `init_from`, unless the call's own line was edited. Work with functions also counts earlier queries' loads, since a function may cache a model. Each load costs one more request to the controller.

**Test.** `tests/training/test_loaded_models.py`.
