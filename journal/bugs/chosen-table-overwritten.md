# A resume filled one of set-up's tables with another's values

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** With `chosen = gentle if gang.size == 2 else strong` above the batch loop, a resize in mid-epoch left `gentle`
with `strong`'s values for good.

**Cause.** A value that the code above the batch loop now made differently was copied into the restored object. Each object has
one name there, so another choice looked like other contents.

**Fix.** The marks also say which of set-up's objects each variable holds, and another choice rebinds the variable. An object of
set-up is never filled from a different object.

**Test.** `tests/training/test_edited_constants.py`.
