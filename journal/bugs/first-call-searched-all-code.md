# The first call of a large program took a minute

**Found by** the test suite, whose process has several hundred modules.

**How it showed.** A group's leases expired before its first actor was sent, and the actor could not start.

**Cause.** Each changed variable of a module was looked for in the writes of every function.

**Fix.** One pass notes which functions can write through each object, and a variable's search reads only those. The choice of variables is the same. `reserve` reads the code before it takes its leases.

**Test.** `test_a_group_places_its_actors_and_frees_its_slots` in `tests/runtime/test_placement.py`, when the whole suite has been collected.
