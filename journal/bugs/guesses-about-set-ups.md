# Workers skipped or repeated set-ups, and kept an earlier task's model or connection

**Cause.** Drumline guessed from the source which variable was a flag and which a setting, and from a value's looks whether it was a loaded model.

**Fix.** [The author declares it](../declared-variables.md), and all those guesses are gone.

**Test.** `tests/runtime/test_declared_variables.py`.
