# A name gave a half-trained model

**Found by** a review of the manual (a model), which admitted it.

**How it showed.** The first run of a name failed. A scoring job then loaded that name, or the next night started from it, with no error.

**Cause.** With no finished run, a name fell back on the newest one, and only `.outcome` said so.

**Fix.** Such a checkpoint's `.state` and `.tables` raise `ResumeError`, as do `init_from` and `checkpoints export`. The message has the run's id, which gives the model, as `running=True` does. Refusing the whole call was not chosen: programs use it to ask whether there is a run to resume, and how far it is.

**Cost.** A program that reads a first run's state while it trains must pass `running=True`. Three of our own fault checks did so.

**Test.** `test_a_name_does_not_give_a_half_trained_model` in `tests/training/test_names.py`.
