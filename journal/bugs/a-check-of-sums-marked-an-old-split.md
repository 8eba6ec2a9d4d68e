# A check of sums marked an old run's split

A run of 0.3.0 or earlier could not resume if its rows had a count or a sum and a `random_split`. Real installs of 0.1.0 and 0.2.0 showed it; no test had resumed a run with both.

Such a resume first makes its rows with the checks for overflow, which takes a query of version 4. A split remembers the version of its first query, so that its
sides cannot overlap, and so it refused the run's own. No value of `DRUMLINE_DATASET_VERSION` helped.

Nobody gets the rows of that pass, so it is now marked as a check, which neither sets nor compares a split's version.
