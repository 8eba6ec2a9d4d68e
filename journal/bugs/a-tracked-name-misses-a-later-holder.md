# A tracked name misses a later holder

**Open,** and 0.7.0 has it too. A name's holders are looked for only when `track` is called. So after `w = set_up(gang)`, a loop that assigns `w` leaves `load_checkpoint` with the first object. So does one that replaces the dict around a tracked entry.

e2a785b2 mends the plain shapes. At the loop's start, it passes the name to a variable that meets two of three conditions: it has the tracked name, it is read again, or it alone holds the object.
We took it out again. That vote is a guess at what the program means, it decides which model is exported, and four kinds of program stayed silently wrong.

A sound rule would not choose. It would refuse at the loop's start if the loop assigns a holder that `track` did not see, and say where to call `track`. That is not built, and it may refuse harmless aliases.

**Test.** `test_it_follows_a_holder_that_came_after_it_was_tracked` in `tests/training/test_rebound_names.py`, an expected failure.
