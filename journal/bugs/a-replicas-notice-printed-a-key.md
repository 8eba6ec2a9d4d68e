# A replica's notice printed a dict's key

**Found by** an independent check (a model) of the fixes for secrets.

**How it showed.** Twins differed in an entry of a dict that was keyed by a secret. The notice, which `status` and the events keep, named the entry by its key.

**Cause.** The names of compared values were made without the rule that refusals follow.

**Fix.** A key that no code spells is named by its place, as `<key 0>`, before it leaves the member. So such entries are compared in their order.

**Test.** `test_a_key_that_no_code_spells_is_in_no_name` in `tests/training/test_whole_state.py`.
