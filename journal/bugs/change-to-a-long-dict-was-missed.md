# A change to a long dict was missed

**How it showed.** A task got an old entry if the program undid the change within the burst, and saw an earlier task's entry if only some tasks set it. A harmless change after the last call made `get` raise.

**Cause.** Reading the dict took 5 ms, so most calls compared only its length.

**Fix.** Every call compares the number that CPython changes with each change of a dict.

**Test.** `test_every_change_to_a_long_dict_arrives` and `test_a_change_that_only_some_short_tasks_make_does_not_reach_the_next` in `tests/runtime/test_variables.py`.
