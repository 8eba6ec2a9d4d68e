# The time left ignored `max_steps`

`gang.epochs(10**6, max_steps=150)` showed thousands of hours left for a run of a minute, because members reported their epochs and each epoch's limit, but not the run's. The same estimate decides whether replacing a slow machine would pay.

Members now report `max_steps` too, and the estimate is that of the nearer end.
