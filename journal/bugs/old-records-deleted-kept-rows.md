# Old records deleted kept rows

**Found by** an independent check (a model), by reading the code, before any release had it.

A node with kept rows that the records lacked only put them in doubt. The message asked the operator to start every node and confirm. That deleted every later version, on nodes that were up too, and gave names their earlier rows.

The cause was that `newer_copy` knew only runs. A copy of kept rows is now the same proof as a checkpoint, if it was noted at a revision that its node cannot have been told of. A version that was dropped on purpose was noted earlier, so it still needs no record.
Keeping such copies and going on was the other choice. No name would lead to them, and the old names would still be answered.

**Tests.** `test_old_records_give_no_old_version_and_delete_no_new_one` and the one after it, in `tests/control/test_kept_rows.py`.
