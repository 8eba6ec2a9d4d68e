# A secret that the loop set was readable in the backup

**Found by** a review (a model). `DB_PWD` did not fit the pattern for credentials.

**Cause.** So that a rebuilt cluster could restore a variable, it was also sealed under its value in set-up. That key is empty, or a placeholder in the script, for a secret that the loop fetches. A pattern guessed which to leave out, and those were then lost under another token.

**Fix.** There is one key, the token. No rule can restore every value from the backup alone and hide some from its readers, so the operator keeps the token, and a resume without it is refused by name.
Keeping the second seal for variables that set-up had given a value was rejected, since placeholders are common. Refusing only when the variable is read was rejected too: native code reads it unseen.
`DRUMLINE_OLD_TOKEN=lost` is there because a lost token must not cost a night's training for a key that the loop would fetch again.

**Test.** `tests/training/test_saved_variables.py`.
