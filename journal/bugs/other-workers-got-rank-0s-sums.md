# Other workers got rank 0's sums, and another schedule

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** Each rank added up its rows. After a resume from two workers to one, the total was 7,424 for 9,900, with only a notice. A schedule that counted steps covered other rows, with none.

**Cause.** The rule for a resize was applied without asking whether it gave the right answer.

**Fix.** Drumline cannot know how to merge such values, so the resume is refused until `changed` names them, or has `"schedule"`. Batch norm's averages and what Lightning logs are spared. Only the first and last old rank are compared, so a count that is equal on both passes, and so does a schedule that is written by hand.

**Test.** `tests/training/test_edits_apply.py`.
