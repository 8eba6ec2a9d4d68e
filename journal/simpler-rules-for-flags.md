# A simpler rule for flags did worse

**Problem.** [Today's rule](set-up-flags.md) guesses from the source which set-ups a worker must repeat, and each guess leaves a tail.

**Tried.** "A flag never travels": a worker that comes to the test finds the flag as the import left it, and runs the set-up with its own arguments. All other variables travel.
It needs no list of calls, no second compilation of the set-up, and nothing to be put back. We built it and ran the 41 programs of `RIGHT` and `REFUSED` in `tests/runtime/test_set_ups.py`.

| Of the 36 that have a right answer today | Today | A flag never travels |
|---|---|---|
| Right | 36 | 26 |
| Wrong, with no error | 0 | 9 |
| Failed | 0 | 1 |

Lists got their entries twice, a later setting was undone, the worker's arguments replaced the program's, and a log was emptied. None of the other five was refused any longer.

**On paper.**

| Rule | Why not |
|---|---|
| Import afresh, and send nothing of a module that has a flag | Each of those programs that has a setting, or a table that only the program fills, is then wrong with no error |
| Refuse each test of a flag that the program has set | It is never wrong, but refuses nearly all of the 36, which the manual of 0.6.0 allows |

**Decision.** Today's rule stays. It now also covers [flags in closures](bugs/closures-flag-hid-a-librarys-set-up.md) and [inserts](bugs/workers-repeated-an-insert.md). What is left has expected failures in `tests/runtime/test_open_set_ups.py`.
