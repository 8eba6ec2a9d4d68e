# Two nodes that had left stopped all jobs after a restart

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** Two nodes were drained and stopped. After the controller's restart, no step, resume or key went on until they were removed.

**Cause.** A leader whose records may be old waited for all nodes but one, dead ones too, since they may have returned in a lost history.

**Fix.** A node that was drained while others stayed, or has been dead for an hour, is not waited for. Its return in a lost history is no likelier than a new node's arrival, for which nobody can wait. Two nodes that died within the hour before a restart still hold things up.

**Test.** `tests/control/test_leaving.py`.
