# Which module is saved, and who made a matrix

Both were guesses about the user's code, and each missed ordinary programs.

## Lightning's module

0.7.0 searched the callers' variables for the fitted module, and compared what they held at the end. A module that a helper had made was in none of them.
Now the fitted module is saved, and a second one of its class needs `gang.track(model=...)` below `fit`. This also refuses a harmless baseline, at the cost of one line.

Counting instances from the import on was the first plan, but it misses those that came with the function or were made before the import. So `fit` asks the garbage collector
for live ones, and from then on `LightningModule.__new__` sees each that is made or copied, apart from those of Lightning's callbacks and of a restore.
The finding is carried in checkpoints, or a restart would forget a callback's copy.

## Boosting's matrices

A statistical test compared ranks' features with their columns. It could not see codes from several columns, or rows in another order.
With `matrix` and `dataset`, no code of the user's lies between the share and the library. Anything else needs `row_by_row=True`, and the test stays behind that, since it only refuses.
A matrix whose labels or weights were set afterwards counts as the user's own.

A resume knows such a matrix by the dataset's fingerprint, the columns' names and their sums. For a `QuantileDMatrix` of the user's, bins that cannot be compared now count as an edit.

On two workers and a busy host, one run of each took as long as reading the share and making the matrix by hand: for 2 million rows of 10 features, 2.2 s against 2.3 for XGBoost, and 0.12 s against 0.14 for LightGBM.

The boosting tests already shared clusters. Their time went into a helper module that was registered to be pickled by value, and that each member then imported and pickled for its digests:
1.1 s of CPU time for each member, and 0.13 s once it is imported by name.
