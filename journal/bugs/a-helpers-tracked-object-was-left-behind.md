# A helper's tracked object was left behind

**Found by** the fixer of [tracked names](../tracked-names.md), and an independent check (a model).

**How it showed.** `load_checkpoint` gave the untrained array after `weights = build(gang) + 1`, where `build` tracks it, and after `trained = train(gang, w)` if later code read `w`.

**Cause.** In the first, no way led to the object when the loop began, as with a constant that is tracked only for export. In the second, the caller's `w` outranked the helper's variable, and only an unread one was checked at the end.

**Fix.** Both are refused, since a constant or a teacher has the same form. The first is refused before any step, if the helper returned the object, nothing leads to its memory, and an untracked object has its shapes. The second is refused when the function returns, if the object is as it was and the helper's variables have all been replaced. Before that, `w[:] = train(gang, w)` looks the same. Nothing is added to a step, and runs of 0.8.0 go on as they did.

**What is left.** The first is missed if the helper returns another object, as in `return w + 1`, returns from a `with` block, or if the successor has other shapes.

**Test.** `test_a_name_that_would_stay_behind_is_refused` and `test_one_that_only_looks_left_behind_is_saved` in `tests/training/test_rebound_names.py`.
