# A skipped write kept an id that the program no longer had

**Found by** an independent check (a model).

**How it showed.** `if files:` skipped an append after a restart. The scores of "this batch" were then empty, with exit code 0.

**Cause.** A write that does not come again is compared with nothing.

**Fix.** A note names the variables whose drawn id or exact time reaches its write. A later write that uses one of them is refused if the first was skipped. Still open: a use other than in a write, and a time of whole seconds, which an argument may hold too. Failing at the program's end was rejected, since it would fail each night that merely stamps its rows and is lost while it trains.

**Test.** `test_no_write_goes_on_with_another_id_than_a_skipped_one_had`.
