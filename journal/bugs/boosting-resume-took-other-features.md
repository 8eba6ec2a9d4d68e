# A boosting resume took other features or labels unnoticed

**Found by** an independent check of real training programs (a model).

**How it showed.** After two columns were swapped, the model's first trees read other columns than its last.

**Cause.** A resume compared only the parameters.

**Fix.** The record of set-up has digests of the features, labels and weights, which a resume must name if they differ. Each is made of its columns' sums of bits over all ranks, so other workers give the same. That takes a pass over the rows at each start. A `QuantileDMatrix` has only each feature's highest bin in it, since the others depend on the workers. So an edit that keeps each feature's highest value passes there. The matrix has dropped the numbers by the time that Drumline gets it. An older run has no digests, and goes on as before.

**Test.** `test_a_resume_must_name_other_features_or_labels`.
