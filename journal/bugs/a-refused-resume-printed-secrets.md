# A refused resume printed secrets

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** After a password in `DB_PASS` was changed, the refusal showed the old and the new one. Both then lay in the logs, events and the controller's records.

**Cause.** A text was hidden only if its name or length suggested a secret, and bytes never were.

**Fix.** A refusal spells out only numbers and times. A dict's key is part of a name only if loaded code spells it. Otherwise the dict is named. The cost is that an edited text is reported as "has other contents".

**Test.** `tests/training/test_secrets.py`.
