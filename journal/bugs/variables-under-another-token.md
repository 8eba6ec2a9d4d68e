# A loop's variables were lost under another token

**Found by** a review of the fix that encrypts them (a model).

**How it showed.** A run that was resumed on a rebuilt cluster went on with set-up's values, after a notice. 0.4.0 restored them.

**Cause.** Their only key came from the token, which a backup must not hold.

**Fix.** Each is also sealed under the value that set-up gave it. A resume that has that value again can open it, and one that has another is meant to keep its own.
A variable that set-up left empty has no secret key, so the second seal is left out if its name and value look like a credential. That is a guess, and no rule can both restore
every value from the backup alone and hide some from its readers. Refusing instead would stop a recovery for a key that the loop would simply fetch again.
What is left stays because the old bug was worse: 0.4.0 put such keys in the backup in clear text and in silence, whereas this run says which variable it goes on without.

**Test.** `tests/training/test_saved_variables.py`.
