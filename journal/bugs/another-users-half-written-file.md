# Another user's half-written file was read

**Found by** the manual's own limits, tried by an independent check (a model).

**How it showed.** A node that ran as the user `drumline` read 500 of 1,000 rows from a file that another user still had open.

**Cause.** The kernel shows such a writer only by refusing a lease, and only the file's owner may ask for one.

**Fix.** The manual's unit gives nodes `CAP_LEASE`. Without it the kernel shows no difference: another user's `/proc/PID/fd` is
closed, inotify tells only of later events, and `ETXTBSY` needs the right to execute the file. So a node that is started in
another way still has the bug.

**Test.** `test_a_node_of_the_manuals_unit_sees_another_users_writer` in `tests/data/test_open_writers.py`.
