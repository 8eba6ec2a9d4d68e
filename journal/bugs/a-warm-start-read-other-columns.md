# A warm start read other columns

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** `init_from` applied the earlier trees to features in another order. The error was 7.2 where it should have been 0.001.

**Cause.** The model did not know its features' names. Only a resume compared them, through a digest.

**Fix.** The saved state has the names, with the width of each array, and a warm start compares them. That covers a user's own matrix too, if it has names, which LightGBM itself does not compare.
We refuse, and do not reorder: the returned model takes its features by place, and nothing says which of the two orders the scoring code uses.
A model of 0.8.0 has no names, so its first warm start cannot be checked. That run's model has them.

**Tests.** `tests/boosting/test_columns.py::test_a_warm_start_must_name_the_models_features`, and the one after it.
