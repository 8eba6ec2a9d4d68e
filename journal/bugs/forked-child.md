# A forked child saw its arrays change, and hung in `dl.get`

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** Children that saved days 0 to 3 wrote days 2, 3, 2 and 3. A `dl.get` in a child ignored its timeout.

**Cause.** The parent alone pinned the store's memory, which was used again once it dropped its array. The child had no
thread to answer its calls.

**Fix.** At a fork the parent keeps its views until a pipe that the child inherits closes, so a long-lived child keeps
that memory in use. Inherited refs raise an error that says what to do.

**Test.** `tests/runtime/test_as_the_program.py`: `test_a_forked_child_keeps_its_arrays_and_is_refused_refs`.
