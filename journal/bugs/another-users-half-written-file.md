# Another user's half-written file was read

**Found by** the manual's own limits, tried by an independent check (a model).

**How it showed.** A node that ran as the user `drumline` read 500 of 1,000 rows from a file that another user still had open.

**Cause.** The kernel shows such a writer only by refusing a lease, and only the file's owner may ask for one.

**Fix.** The manual's unit gives nodes `CAP_LEASE`. A node without it still has the bug. Five other questions were tried as a
second user, with the file open and then closed, and each gave the same answer both times: a read lease, the writer's
`/proc/PID/fd` and an `execve` for `ETXTBSY` were denied, `F_GETLEASE` showed none, and `flock` was granted. inotify tells only of
later events, and a file's time does not tell a paused writer from a finished one. Refusing all other users' files would refuse
nearly every deployment's input.

**Test.** `test_a_node_of_the_manuals_unit_sees_another_users_writer` in `tests/data/test_open_writers.py`, and an expected
failure in `tests/data/test_open_table_bugs.py`.
