# `status` showed more running members than a node has slots

**Who found it.** An independent check (a model) of the report.

**How it showed.** In one run of five, a node seemed to run more members than it had slots.

**Cause.** A finished run shows as running until its last commit is confirmed. It kept the members of its last report, whose slots the next run already had.

**Fix.** Such a run lists no members.

**Test.** `test_a_run_whose_end_is_unconfirmed_lists_no_members` in `tests/control/test_runs.py`.
