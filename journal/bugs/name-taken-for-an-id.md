# A name was taken for an id

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A submitted program trained runs named `r0`, `r1` and `r2`, and loaded models 1, 2 and 2.

**Cause.** A name was settled to an id, which was looked up again in the same field, where names won.

**Fix.** A settled id is sent as an id. A new run may not have a name that looks like one, which breaks programs that
used such names. An old run with such a name loads, unless that is also another run's id, which is refused.

**Test.** `test_an_id_that_an_earlier_release_took_for_a_name_is_not_mixed_up` in `tests/control/test_keys.py`, and
`test_a_new_run_may_not_be_named_like_an_id` in `tests/training/test_retry_edits.py`.
