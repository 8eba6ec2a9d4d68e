# A restart is refused if the program trained on a table and then appended to it

**Found by** an independent check (a model). Release 0.6.0 has it too. **Open.**

**How it shows.** The run and the append have both finished, and the restart ends with a refusal.

**Cause.** The run's files are gone, so no stored run matches the call. The ledger knows that the job's own write replaced them, but matching does not ask it.

**Why it is open.** There was no time to try that. The message now says to put the call to `train` in `dl.once` for later jobs.

**Test.** `test_a_run_is_kept_above_an_append_to_its_table` is expected to fail.
