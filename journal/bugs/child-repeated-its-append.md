# A child process repeated its append

**Found by** an independent check (a model).

**How it showed.** A submitted program ran a script that appended to a table. After a restart or a retry the rows were there twice, with exit code 0.

**Cause.** A child has a job of its own, so its receipts were another job's.

**Fix.** A child notes each write in its parent's log. It is refused if an earlier attempt's child wrote that folder, and it would build on those rows,
or replace rows from memory or from a file that is gone. A child that a recorded `dl.once` began does not count, since it will not run again. That is
known by the host's ticks since boot. A key in the environment was rejected, since programs copy the environment once, above their loop.
It costs one note for each write, and a refusal for a program that skips children by its own marks.

**Still open.** A write by a child's task or gang is not noted. There was no time to pass the parent on to workers.

**Test.** `tests/data/engine/test_childrens_writes.py`.
