# A checkpoint in mid-epoch had the epoch's first weights

**Found by** an independent check of the gang (a model).

**How it showed.** With `w = train_epoch(w)`, `load_checkpoint` gave the weights from before the call.

**Cause.** A tracked name followed only the variables that held it when it was tracked.

**Fix.** If none of those can be read again, the checkpoint takes the variable in which the helper received the object. If one
can, as when the caller averages the old and new weights, that one stays the model.

**Test.** `tests/training/test_loop_variables.py`.
