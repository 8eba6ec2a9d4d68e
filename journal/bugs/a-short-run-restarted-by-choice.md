# A short run restarted by choice

**Who found it.** An independent check (a model) of [the rule for leaving a slow machine](../leaving-slow-machines.md), before any release had it.

**How it showed.** A run of 44 s, whose first rank did more work than the others, restarted once with no fault and gained nothing. If another team's rank also drew from an unseeded generator, the run then failed, where 0.8.0 finished.

**Cause.** The budget of tries was deleted with the search for a shape, and nothing else asked whether a restart could pay.

**Fix.** A run with under 150 s left does not restart by choice. A long run with such a rank can still fail, as under 0.8.0, since only the first team is checked beforehand.

**Test.** `test_a_short_run_does_not_restart_by_choice`, in `tests/training/test_moves.py`.
