# A boosting run of 0.3.0 averaged a metric over the ranks

**Found by** a review of the known bugs (a model).

**How it showed.** The highest label was reported as 0.5, where it was 1.

**Cause.** Such a run kept the mean, since its saved best score is one.

**Fix.** It reports the value of all rows. Under early stopping it computes the mean too, which calls the metric twice, and is refused if they differ. Forgetting the best score was rejected, since that could silently pass over the best round.

**Test.** The last two in `tests/boosting/test_own_metrics.py`.
