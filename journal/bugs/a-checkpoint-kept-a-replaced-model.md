# A checkpoint kept a replaced model

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** A later stage bound `model` to a module of another class. `load_checkpoint` gave the model of the first epoch.

**Cause.** A tracked name followed its variable only to an object of the same type.

**Fix.** It follows any object with a `state_dict`. A wrapper with no numbers of its own stands for what it wraps, so DDP and `torch.compile` do not change the saved keys.

**Test.** `tests/training/test_edits_apply.py`.
