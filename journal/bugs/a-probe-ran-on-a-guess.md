# A helper ran the function on a guessed message

**Found by** an independent check (a model), before any release.

**Symptom.** With two slots a sum was 100, and with one it was 200. Nothing was reported.

**Cause.** A helper ran its probe while the member still checked the [guess](../hops.md#the-guessed-message). After a wrong guess, the function had so met this call's rows with the last call's state, which the program never does.
What it left behind stayed, unless the mirror could rewind it. Here an `lru_cache` kept a new key with a value from the old state. The probe's eight rows did not show that, and the pieces used it.

**Fix.** A helper reads the message early, but runs none of the user's code before the verdict.

**Test.** `test_the_function_never_meets_new_rows_with_the_last_calls_state` in `tests/training/test_helpers.py`.
