# Restarts in which the same record has two readings

**Found by** independent checks (models). For each, a sound program leaves Drumline the same record as the faulty one, so the only fix is to refuse both.

| Bug | State |
|---|---|
| A round that is skipped by a mark gives its run to the next | [Refused](skipped-round.md), unless a server has the marks |
| A table that another tool replaced is rewritten twice | [Refused](rewrite-hidden-by-another-program.md) |
| Left-out input is marked as done by native code or another program | [Refused for appends](left-out-input-was-marked-as-done.md). For overwrites only if the program lists a local folder. Refusing them all was built and undone |
| Another library's write is repeated | Open. It looks like one that overwrites a file, as it should, and Drumline sees no call. `UNSEEN` in `test_repeated_task_writes.py` shows it |
| A label first matters after step 3 | Open, with `test_a_seed_that_first_matters_after_three_steps_is_no_label`. Only the whole run tells it from a start time that is printed. Refusing both is possible, and was not built, since [the rules](../exact-reruns.md) let such a label pass |
