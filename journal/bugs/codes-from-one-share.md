# Boosting trained on codes that each rank made from its own share

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** `pd.factorize` on each rank's share gave one city several codes, and an error of 45 for 0.04.

**Cause.** The program gives the trainer different numbers for one value, and the trainer looked only at the numbers.

**Fix.** `gang.share` keeps 1,000 of its rows, and the trainer takes the same rows of the matrix. A feature, label or first gradient is refused if it follows a column without exception on each of two ranks, and has at least 40 exceptions on both together. To follow is to be equal for equal values, or to rise or fall with them. That covers codes, scales, filled means and target encoding, whatever made them. In shuffled rows, a sound feature does so by a chance of about 2^-40. An independent check (a model) showed that sound programs were refused on unshuffled rows, with a file for each shop. There, only a text's codes are compared, if both ranks use the same three or more.

Refusing shares that hold text was rejected, since a fixed list of categories is sound. Watching for `factorize` would miss `np.unique`, a dict and every scaler.

**What is left.** Rows that the function has filtered or reordered, and numbers that come from several columns, follow no column. They are byte for byte a valid data set with noisy labels, which must train, so no system could refuse them. XGBoost gives a `QuantileDMatrix`'s bins only all at once, so those of over 10 million values on a rank are not compared: the copy could exhaust the memory.

**Test.** `tests/boosting/test_own_codes.py`. What was left is now refused, since several workers need matrices made from columns (`tests/boosting/test_columns.py`).
