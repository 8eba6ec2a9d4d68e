# A change to a config object, or to a dict's order, was not seen

**Found by** an independent check of modules' variables (a model).

**How it showed.** Workers used the default after an assignment to a pydantic or attrs object, and the old order of a dict that had been filled anew.

**Cause.** The comparison kept an object's first `__dict__`, knew slots only in dataclasses, and ignored order.

**Fix.** It looks at the present `__dict__`, at all slots, and at the order of keys.

**Test.** `tests/runtime/test_settings_and_state.py`: `object_with_slots`, and the cases beside it.
