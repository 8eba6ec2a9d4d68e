# A warm start replaced a constant that grew

**Found by** an independent check (a model) of PyTorch programs.

**How it showed.** Class weights were computed anew each night. With one more class, `init_from` silently put last night's in place of all but the new one.

**Cause.** Whether the other run had left an array alone was judged on the copy that had already been grown, so it always looked trained.

**Fix.** That is judged on the saved array. It is refused if loading would change what set-up made.

**Test.** `test_a_constant_that_grew_is_refused_if_its_earlier_entries_differ` in `tests/training/test_warm_start.py`.
