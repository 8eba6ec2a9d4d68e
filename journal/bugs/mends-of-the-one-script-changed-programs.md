# Mends of the one script changed programs

**Found by** two independent checks (models) of the fixes.

**How it showed.** An argument reset a global that an actor's helper kept. A broadcast or a cloudpickle file lost what its class had fitted. A hook no longer told a library of a subclass. A step was refused a model whose constructor had drawn from the script's generator. `--redo program` named differences in a job of 0.8.0 that had none.

**Cause.** An actor's own variables left out all other classes' methods. cloudpickle never filled a class that was set. The hook was skipped. Constructors counted as users of a variable. A setting that was never recorded counted as changed.

**Fix.** Only the classes that an argument brings are left out. cloudpickle leaves a set class alone only for Polars, or if the pickle has the same values. The hook runs, and its changes to the script's variables are undone. Constructors and generators do not count, and nor does an unrecorded setting.

**Test.** `tests/runtime/test_one_script.py` and `tests/steps/test_progress.py`.

The digest of a set also recursed through a graph of sets without end, and now looks at two levels of each member. An actor that had filled a module's dict was refused as if its caller had, so such an actor's digests are taken before it is built.
