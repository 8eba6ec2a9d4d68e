# A new listing made a round look new, and its write destroyed rows

**Found by** an independent check (a model) of the rules for programs that start again.

**How it showed.** A loop over days and lists of files lost 2,000 of 2,100 rows, with exit code 0.

**Cause.** An overwrite from another round was not asked whether the old rows could be made again.

**Fix.** It is refused if their input has gone, unless the call has already written that folder in two rounds. Input on S3 is listed with the new write's client. Rows from memory name no input, so they stay if the loop's variable is a list. The first form of this refused a loop that stages, appends and deletes each file, so rows that another write has taken whole no longer count as lost. A round that no variable names may replace a later one's rows if it repeats an earlier request, which ends a false refusal of sweeps.

**Test.** `test_the_only_copy_of_deleted_input_is_not_replaced` and `test_a_loop_over_objects_saves_its_results_again` in `tests/training/test_restarted_nights.py`, and `tests/data/engine/test_skipped_rounds_writes.py`.
