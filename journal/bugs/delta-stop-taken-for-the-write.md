# A Delta write that had been stopped was reported as in doubt

**Cause.** In a table that forgets old transaction ids, we search the offered version's file for the write's tag. The empty commit that stops a write has that tag as the beginning of its own, so it passed for the write.

**Fix.** The whole id must match. The file is now searched in every table, since the setting may have been removed after an id was forgotten. The test is `test_a_table_that_forgets_its_writes_says_not_made_only_if_that_is_so`.
