# A lasting group stopped all gangs, and slots were leased twice

**Found by** an independent check of the controller (a model), as leads. Directed tests confirmed both.

| How it showed | Cause | Fix |
|---|---|---|
| A large gang waited for a group's slot, and held all later gangs back for as long as the group lasted. If the group's job waited for one of those, such as its child process's, none ever ran | A group was expected to end unless [its own job](gang-held-back-for-its-own-group.md) had a gang in the queue | A group is counted on only while it is young, as an actor is |
| A node of two slots had four leased | A queued run was opened again with more `memory`. It reserved by its old size, and was granted by its new one | It leaves the queue when its size changes |

**Cost.** Small gangs may now pass a large one that waits for an old group, so it may also have to wait for those once the group has gone.

A third lead did not repeat: six exports of a running run with a table of 64 MB all succeeded.

**Tests.** The last two of `tests/control/test_fitting.py`.
