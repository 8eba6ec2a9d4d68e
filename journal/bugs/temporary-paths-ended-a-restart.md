# A long list of temporary paths and labels ended a restarted run

**Found by** an independent check of [an earlier fix](a-drawn-frame-stayed-new.md) (a model).

**How it showed.** Set-up made 50,000 pairs of a path in a new temporary folder and a label. After a rank's loss the run ended with a `ResumeError`. 0.6.0 goes on.

**Cause.** That fix refused every long list of tuples that differs at each start, since it may be an unseeded shuffle.

**Fix.** If the list's first tuple names a folder that `tempfile` made in this process, the record also has a digest without that name. A list that differs in nothing else stays new. One that is shuffled too is still refused. A record of 0.6.0 has no such digest, so its list stays new, as in that release. The cost is one more pass over such a list at each start.

**What is left.** A folder that gets its new name in another way, as from `uuid4`, cannot be told from drawn data, and is refused.

**Test.** `test_a_long_list_of_pairs_may_name_a_temporary_folder` and the one below it. `test_a_list_with_a_folder_of_its_own_naming_stays_new` is expected to fail.
