# A warm start gave one city's weights to another

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Two nights each fitted a `Vocabulary` and did not track it. Oslo got Rome's weight.

**Cause.** Only tracked vocabularies were compared.

**Fix.** A checkpoint has a digest of the codes in its training rows' plan. Other codes are refused if a filled array has a place
for each earlier one, so a backbone can still be tuned on other labels. Codes behind `materialize` or a written file are not in
the plan, and a table with spare rows is not recognised.

**Test.** `tests/training/test_warm_start.py`.
