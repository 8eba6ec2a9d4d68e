# Tasks and gangs repeated their writes, or were refused

Only a plan's own files showed a rewrite to later attempts, and a gang's notes ended with its program. [Receipts](../receipts.md) replace those rules. The tests are in `tests/data/engine`.
