# Controllers' newest folders were thrown away

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** Three controllers started without their disks. Their folders were put back one at a time, as advised, and each
dropped its log for the empty records.

**Cause.** A member was replaced whenever a quorum served, whatever its records were.

**Fix.** Each member notes whose records it has, and whether they were found to be old. It stays out rather than join or outvote
the other kind. A controller that is given another cluster's folder now needs an operator to empty it.

**Test.** `tests/control/test_records_damage.py`: `test_the_newest_folders_may_be_put_back_one_at_a_time`.
