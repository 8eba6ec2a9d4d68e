# A secret in `os.environ` reached the backup

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A key that the loop renewed was in the backup in clear text, and a later resume put it back over the new one.

**Cause.** Variables that the loop changes were saved like any other state.

**Fix.** They are encrypted under a key from the cluster's token. A new run keeps its own value if set-up gave another than the
saved run's did. [A second seal](variables-under-another-token.md) serves clusters with another token.

**Test.** `tests/training/test_saved_variables.py`.
