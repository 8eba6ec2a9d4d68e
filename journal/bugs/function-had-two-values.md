# A function that is not deterministic had two values in one query

**Found by** independent checks of 0.5.0 (models).

**How it showed.** Rows with random ids were joined with themselves, and did not match: if two splits used them and one also used the function's input, if only
the function's later frames varied, or if a later step read a column of Python objects.

**Cause.** A function was copied for each part of the query that is planned alone. Copies were merged if they would cut their rows alike, and otherwise only if two trial
runs of the first frames differed. Objects cannot be stored, so each use then called the function anew.

**Fix.** From version 6 of the record, a function before a step that is planned alone is planned alone too. So there is one copy, whose rows are stored if several parts use them.
An input that such a function shares with another use is computed twice. Planning every function alone was tried first: a query whose function shared 0.5 GB of CSV with a `group_by`
then took 1.0 to 1.7 s instead of 0.6 to 0.9. A function that no such step follows has one copy anyway. Objects that several parts read are refused.
Storing the rows after the last step that reads them would spare that refusal, but would make a part's plan depend on the other parts.

**Test.** `tests/data/test_one_value.py`: the tests whose names have `has_one_value`.
