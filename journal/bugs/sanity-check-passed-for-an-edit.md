# Lightning's sanity check passed for an edit

**Found by** an independent check of real training programs (a model).

**How it showed.** A resume with other workers was refused if the module logged a TorchMetrics object, or a callback kept scores.

**Cause.** The check is part of set-up, and sees other rows with other workers.

**Fix.** A resume compares the trainer's objects before and after the check, and what changed there is no edit. That digests the model twice more. A list of names would have missed the user's callbacks, and moving the check into the loop would have changed the order of Lightning's hooks.

**Test.** `tests/training/test_trainers_restores.py`.
