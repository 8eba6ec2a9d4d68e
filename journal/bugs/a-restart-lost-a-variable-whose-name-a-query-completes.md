# A restart lost a variable whose name a query completes

**Found by** an independent check (a model). Release 0.8.0 did not have it.

**How it showed.** The loop assigned `cut_x`, and only `table.query(f"x > @cut_{column}")` read it. The run ended at its first restart.

**Cause.** Checkpoints held such a number or table only if a text had its whole name.

**Fix.** A text that ends within a name, after `@`, `from` or `join`, stands for each variable that begins so. That only chooses what more to save. Saving every number would have put each loop's timings and losses into the state that replicas compare. A name that is put together apart from the query's text still ends the run.

**Test.** `test_so_is_one_whose_name_a_query_completes` in `tests/training/test_every_difference.py`.
