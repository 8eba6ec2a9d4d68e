# A boosting resume took other features or labels unnoticed

**Found by** an independent check of real training programs (a model).

**How it showed.** After two columns were swapped, the model's first trees read other columns than its last.

**Cause.** A resume compared only the parameters.

**Fix.** The record of set-up has digests of the features, labels and weights, which a resume must name if they differ. Each is made of its columns' sums of bits over all ranks, so other workers give the same. That takes a pass over the rows at each start. A `QuantileDMatrix` has only each feature's highest bin in it, since the others depend on the workers. An older run has no digests, and goes on as before.

That missed an edit that keeps each feature's highest value. So the state also has a digest of all cuts and of each row's bins, which is compared while each rank has the same labels in the same order, under one release of XGBoost and one `max_bin`. It costs one more copy of the bins at each start. At first `max_bin` was left out, and an independent check (a model) found that a named change of it was refused as an edit of the features: see `test_another_max_bin_is_no_edit_of_the_features`.

**What is left.** With rows dealt otherwise or another `max_bin`, only the highest bins can be compared, since the matrix has dropped its numbers by the time that Drumline gets it. Past 10 million values on a rank, only the cuts are: XGBoost gives the rows' bins only all at once, which could exhaust the memory. Reading the numbers while XGBoost builds the matrix would cover both, and there was no time to try it.

**Test.** `test_a_resume_must_name_other_features_or_labels` and `test_a_resume_notices_any_edit_of_a_quantile_matrix`, which is expected to fail for other workers.
