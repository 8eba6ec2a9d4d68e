# Restarts in which the same record has two readings

**Found by** independent checks (models). All are open, each with an expected failure. For each, a sound program leaves Drumline the same record as the faulty one, so the only fix is to refuse both. None of these refusals was built.

| Bug | The sound program that looks the same | Test |
|---|---|---|
| A round that is skipped by a mark gives its run to the next | Round 0 lists a folder, and the program then saves there. Only the program knows whether that file is a mark | `test_a_round_does_not_get_the_run_of_one_that_a_mark_has_skipped` |
| Another library's write is repeated | One that overwrites a file, as it should. Drumline sees no call | `UNSEEN` in `test_repeated_task_writes.py` |
| Another library's read above a finished rewrite gets the new rows | One that prints the table's height. The kernel reports an open, and not what became of the rows | `test_polars_reads_the_first_rows_above_a_finished_rewrite` |
| A table that another tool replaced is rewritten twice | One that fills the table anew in every attempt | `test_another_programs_write_does_not_hide_a_finished_rewrite` |
| Left-out input is marked as done by native code or another program | The main job, when a log arrives during training. The rules say that it is never refused | `test_input_that_native_code_has_listed_is_not_left_out` |
| A label first matters after step 3 | One that prints its start time. Only the whole run would tell them apart | `test_a_seed_that_first_matters_after_three_steps_is_no_label` |
