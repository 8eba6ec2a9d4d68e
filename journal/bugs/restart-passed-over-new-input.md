# A restart took an append of other rows for a repeat

A program listed its inbox, appended those files to a table and deleted them. After a lost machine it listed a file that had come since. The append stood at the same place in the code, so it was passed over, and the program deleted a file whose rows were nowhere. An independent check (a model) found it.

A rewrite with other input now stands only if the program asked for the same thing: the same query, also in each staging write behind it, and as many rows from memory or none. Any other is refused. Refusing every difference was the other option, but that would end each job that appends a timing or reads a growing folder. What is left is in the known issues. `tests/data/engine/test_backfills.py` has the tests.
