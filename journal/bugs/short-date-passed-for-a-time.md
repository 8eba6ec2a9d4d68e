# A date with a short year passed for a reading of the clock

**Cause.** Any six digits, with any separators, were a reading if they spelled a time within the attempt. So `08.01.27` was one in an attempt that lasted through 08:01:27, and a call could get another date's run. An earlier fix had excepted only dates such as `2027-01`.

**Fix.** A time of day now needs colons, or that day's date directly before it. Excepting just the texts that are valid dates would have made `%H.%M.%S` work at some times of day and not at others. A bare `%H.%M.%S` or `%H%M%S` is now always an ordinary value.

**Also mended.** Only the time in `ctime()` was fresh, so a restart across midnight was refused. The whole text now is.

**Tests.** Those in `tests/training/test_rerun_values.py` read the real clock, and could fail on a full quarter of an hour, across midnight, or two hours east of UTC. The rule is now tested on a set clock, and the programs take a reading that is no full quarter.
