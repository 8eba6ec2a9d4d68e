# `share` crashed after a resize in the first epoch

**Found by** an independent check of the gang (a model).

**How it showed.** The run ended with an `IndexError`, and could not go on at that size.

**Cause.** It read epoch 0 as if it were dealt for the new size, while the driver dealt it for the old one.

**Fix.** It reads that epoch through a resize at its first row. It costs nothing.

**Test.** `tests/training/test_edited_constants.py`.
