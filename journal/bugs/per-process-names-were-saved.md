# Names in `__per_process__` were saved and compared

**How it showed.** A gang copied its ranks again, to see whether a listed list of timings differed every time.

**Cause.** Only the record of set-up left those names out. Checkpoints and copies have the same walk, but did not.

**Fix.** `kinds.contents` leaves them out for all. `map_reduce` still digests those that its function can reach, since a helper's piece could depend on them.

**Test.** `test_a_variable_that_is_listed_per_process_is_not_saved`.
