# The one script changed programs in silence

**Found by** an independent check (a model) of the fix.

**How it showed.** A task fitted a model whose methods kept their state in a global, and the next task used it unfitted, which 0.8.0 got right. An actor's argument kept the first lambda of a sweep, and missed a new attribute of its class. Two classes of one name were refused. An actor digested a lambda's table at every call, and a sweep over nine functions sent the task's table each time. As in 0.8.0, an actor's result and a process's own object saw old variables, and a lambda drew the same numbers in every task.

**Cause.** The next call's variables won over those that a result brought, unseen. Digests left out a function's constants, and knew classes by name. Each set of code in the arguments had its own definition. Some code was no part of any call.

**Fix.** A result is marked if its maker has changed what its class uses, and a worker or a step refuses it. Letting it overwrite the variable would fail for two such results, and undo a step's own changes. Digests cover whole code objects, and know classes by id. A large definition gathers the code of its calls' arguments. Later checks of a lambda's copy are quick looks. Calls take along the classes of an actor and of a process's own object.

**Test.** `tests/runtime/test_one_script.py`.
