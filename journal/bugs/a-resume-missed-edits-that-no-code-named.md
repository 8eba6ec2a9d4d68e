# A resume missed edits that no code named

**Found by** the known issues of 0.8.0, and an independent design review (a model).

**How it showed.** A resume went on in silence after an edit of a global that was read through `f_globals`, of a variable that was only tested or printed through `f_locals`, of a limit that was read by `config.values()` or `self.trainer.max_epochs`, and of a file's size together with other workers. A restart ended runs whose query had yet to run, or put a name together.

**Cause.** An analysis of bytecode decided which differences counted, and which variables were saved.

**Fix.** [Every difference is an edit](../every-difference.md). Tables and numbers that a text spells are saved.

**Test.** `tests/training/test_every_difference.py`.
