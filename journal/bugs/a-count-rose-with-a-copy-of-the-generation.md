# A count that rose with a copy of the generation stayed new

**Found by** an independent check (a model) of the rule for what stays new.

**How it showed.** Set-up had `generation = gang.generation`, and named a folder `v0` by counting the existing ones. After a restart the run went on in `v1`.

**Cause.** Once set-up had assigned from the generation, any value that went from 0 to 1 with it was taken for it.

**Fix.** The value must also lie under a name that was assigned from the generation, directly or through other names. `set_up/holders.py` follows that through the reading function and its callers. Whatever it cannot follow gets its first value back, which is the contract's rule.

**Still open.** A copy that is passed to a call such as `log.begin(generation)` may end up anywhere, so then any value that matches stays new. At first none did, and an independent check (a model) saw generation 1 overwrite generation 0's log.

An experiment would need no guess: start set-up once more, and see which values follow the generation. We did not build it. With the same or the first generation, that start would overwrite a log or fail on its own folder, and with a higher one every such restart would skip a number that users see. The expected failure is in `tests/training/test_open_state_bugs.py`.

**Test.** `test_only_what_was_made_from_a_copy_of_the_generation_stays_new` in `tests/training/test_what_stays_new.py`.
