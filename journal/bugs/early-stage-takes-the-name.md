# An early stage took the name from a later one

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** A restarted program trained its first stage again, by a task or anew, and passed over its second. The name then gave the first, in that job or in all later ones.

**Cause.** A kept run became the newest only in a retry, `once` never made one so, and the runs of workers were in no record.

**Fix.** A record of `once` lists the runs that its workers trained. Once an earlier stage may be the newest of its name, each kept stage that the program comes to is made the newest in turn. A retry does not do so for a stage whose successor has not finished: another check (a model) found that `resume=True` and the backup then lost the successor. If a stage is trained anew only because an `--env` value cannot be shown not to matter, and the program skips the next by its own marks, the job fails at its end and names the run. Nothing says there whether the value has switched that stage off.

**Test.** `tests/training/test_stages.py`, and `test_a_stage_that_is_trained_anew_in_doubt_does_not_take_the_name_from_a_skipped_one` in `tests/training/test_skipped_rounds.py`.
