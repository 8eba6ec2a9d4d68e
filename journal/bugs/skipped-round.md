# A round got the result or checkpoint of one that was skipped

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A program that skips finished trials recorded trial 1's score for trial 2, which differed only in a
database. Another scored day 2 with the model from before day 1.

**Cause.** Equal calls and loads at one place were taken for the same, whatever the round.

**Fix.** The plain values of the enclosing `for` variables are part of a call and of a load. A finished run in a loop
with no such variable repeats its first steps. A load in another round is refused if a run of that name has finished
since: asking anew could give an unfinished round its own half-trained model. A `while` loop counts by the item that its test assigns, or by a date that it tests.
Counting all that its body sets was tried: a timer then made each attempt's rounds new ones, and trained them twice.
Other `while` loops still get the first answer. The count of `enumerate` and this attempt's own times are left out, since they differ for the same round.

**Test.** `test_a_round_does_not_get_the_result_of_an_equal_one_that_was_skipped` in
`tests/training/test_rerun_values.py`, and `test_a_later_round_does_not_get_the_checkpoint_that_a_skipped_one_loaded` in
`tests/training/test_rerun_inputs.py`.

A counter starts again at 0, so a function that found its round by listing the program's marks still got the first round's run. In a loop that only
counts, a finished run is now refused if a name that it listed or tested for has come or gone, other than by a later run. That also refuses a program
which saves into a folder that the function lists, unless it is [a sweep with names](named-round-got-an-earlier-rounds-run.md). The test is `test_a_round_does_not_get_the_run_of_one_that_a_mark_has_skipped`.
A function that asks a server for its round still gets the first run. To refuse that would refuse each sweep that reports to a tracker, and was not built.
