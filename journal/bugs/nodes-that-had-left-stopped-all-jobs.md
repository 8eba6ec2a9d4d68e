# Two nodes that had left stopped all jobs after a restart

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** Two nodes were drained and stopped. After the controller's restart, no step, resume or key went on until they were removed.

**Cause.** A leader whose records may be old waited for all nodes but one, dead ones too, since they may have returned in a lost history.

**Fix.** A node that was drained while others stayed, or has been dead for an hour, is not waited for, provided that every other node has run on through the restart. Those would have heard of its return, unless all were cut off for the whole lost history. The first fix lacked that condition, and an independent check (a model) got a resume below a saved step with it. So two nodes that have left still hold things up after a power cut, as do two that died within the hour.

**Test.** `tests/control/test_leaving.py`.
