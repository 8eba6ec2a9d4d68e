# Reruns missed a module's setting, and took its start time for one

**Found by** independent checks of the repairs to modules' variables (models), before they were released.

**How it showed.** A retry kept the old model after `settings.RATE` was corrected, if `fn` imported its reader inside its body. `resume=True` did not check its rows
under another rate. A start time that the program had stored in a module trained a finished run again.

**Cause.** Only variables that a reached function named counted, and only in a submitted program's calls. A clock's reading counted like any value.

**Fix.** An import inside a function counts the variables that it can reach by name in the imported sources. Counting all that they mention failed restarts for timings that `fn` never read. A run's origin includes the variables of its plan's functions, so a resume
checks the rows that it has read. A module's reading of this process's clocks counts as a fresh name does: the run is kept if its first steps and its end repeat.
A duration that the script stores in a module, and that `fn` reads, still stops a restart by name. Nothing tells it from a computed mean, with which going on would mix two models. 0.4.0 went on, but only since it sent workers no settings, and training on a module's defaults in silence was worse. Giving the run its first values would leave the program reporting a new draw beside the old one's model. Telling durations by their bits, or by wrapping the clocks, misses rounded and summed ones, and the first is a guess.

**Test.** `tests/training/test_retry_gaps.py`, and `test_a_resume_under_another_setting_is_refused_but_not_for_a_start_time` in `tests/runtime/test_as_the_program.py`.
