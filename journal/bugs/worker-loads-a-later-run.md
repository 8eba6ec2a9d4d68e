# A worker loaded a run that the program had yet to come to

**Found by** a review of the fix for names (a model).

**How it showed.** A program scored rows with last night's model, which its function loaded by name, and then trained
that name. After a restart the same query got tonight's model. A query's functions could also get two runs, if another
job finished one meanwhile.

**Cause.** Only the program's own loads kept their first answers.

**Fix.** A worker asks the program, which notes the answer under the line and round at which it waits. One query's
functions all get one answer. An earlier attempt's answer stands while a run of that name lies ahead. In a `while` loop
nothing is noted. The first version kept an answer for the line and round even within one attempt, so a loop over an
`Enum` scored every round with the first model.

**Test.** `test_a_worker_does_not_get_a_run_that_the_program_has_yet_to_come_to` and
`test_the_functions_of_one_query_all_get_the_same_run` in `tests/training/test_rerun_inputs.py`.
