# The actor of a task that ran again appended twice

**Found by** an independent check (a model).

**How it showed.** A task built an actor whose constructor appended to a table. The task's process died, and its second run appended the rows again, with no error.

**Cause.** A task or a method is recorded with the run of the call that made it, and a constructor was not. So its first append was not known to be of a lost run.

**Fix.** A constructor is recorded likewise.

**Cost.** A second check (a model) found that a retried task is now refused if its actor's constructor overwrites a table with other rows, such as a time. The task's own such write already was. The fix stays, since the old bug was silent.

**Test.** `test_an_append_is_made_once_or_refused` in `tests/data/engine/test_workers_appends.py`.
