# State in native code is lost if it matters only later

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A native generator that was drawn from once in each epoch began again in a member that `drain` had moved, with exit code 0.

**Cause.** No checkpoint can see such state, and a new process is compared with the old one only in steps that both have run.

**Fix.** None is possible in general. Until the state is first used, the program cannot be told from one that has none. Comparing for
longer only moves the edge, since the use may come in the last step, and a drain must end. Refusing to move or restart any process
that has called native code would refuse every program. An image of the whole process would not hold a service's state either.
What had mattered before a loss [is noticed](late-steps-were-not-compared.md).

**Test.** `test_hidden_state_that_matters_only_later_is_noticed` in `tests/training/test_open_bugs.py`, which is expected to fail.
