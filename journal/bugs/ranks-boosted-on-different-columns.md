# Ranks boosted on different columns

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** With `features=random.sample(names, 5)`, each rank named other columns. Both libraries grew one model, in which a feature was another column on each rank.

**Cause.** The libraries know a feature only by its place, and only rank 0's names were noted.

**Fix.** Before the first round, the ranks compare the names of the features, the label and the weight of every matrix that Drumline made.

**Test.** `tests/boosting/test_columns.py::test_ranks_must_name_the_same_columns`
