# A warm start gave one city's weights to another

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Two nights each fitted a `Vocabulary` and did not track it. Oslo got Rome's weight.

**Cause.** Only tracked vocabularies were compared.

**Fix.** A checkpoint has a digest of the codes in its training rows' plan. Other codes are refused if a filled array has a place
for each earlier one, so a backbone can still be tuned on other labels. The plans behind `materialize` count too. A written file does not
say which codes it has. A table with spare rows is not recognised: any array that is large enough would have to count, and so
would every backbone.

**Test.** `tests/training/test_warm_start.py`.
