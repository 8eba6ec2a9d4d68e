# A warm start missed an untracked vocabulary's other codes

**Found by** an independent check (a model).

**How it showed.** Tonight's rows had a newly fitted `Vocabulary`, and `init_from` gave them last night's weights, which stood for other values.

**Cause.** The check guessed which arrays were tables: those with exactly one place for each earlier code. Rows that were written to files lost their codes altogether.

**Fix.** Other codes for a column are refused whatever is tracked. `write_parquet` notes a digest of the codes in each footer. A digest cannot show that the codes
were only extended, so rows from files must have the very same codes, unless the vocabulary is tracked and can be checked itself.

[A later check](warm-start-trusted-one-coding.md) replaced that rule.

**Test.** `tests/training/test_warm_start.py`, with a table that has spare rows and with rows that were written first.
