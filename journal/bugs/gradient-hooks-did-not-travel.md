# A tensor's hooks did not travel

**Found by** an independent check (a model).

**How it showed.** A gang trained all 320 rows of an embedding whose hook masked 300. The fix's tests also showed that a hook which a worker added to a layer replaced the program's.

**Cause.** PyTorch pickles no hook of a tensor, and each process numbers its hooks from 0.

**Fix.** The pickler of calls and values sends the tables of hooks, and moves the receiver's numbers past them. A hook that is added or removed counts as a change of the variable. One that cannot be pickled raises `PicklingError`.

**Test.** `tests/runtime/test_sent_models.py`.
