# LightGBM failed on an Arrow table with large integers

**Found by** an independent check of [an earlier fix](boosting-resume-took-other-features.md) (a model).

**How it showed.** A column of Unix times raised `ArrowInvalid`. The same check saw a resume miss an edit of a sparse pandas column.

**Cause.** The digest of the features cast them to floats, and Arrow refuses to round an integer. The sample for the bins did so too, above 2^53. A sparse column was not taken for numbers.

**Fix.** NumPy converts integers in both places, and a sparse column is made dense for its digest, one column at a time.

**Test.** `test_lightgbm_takes_an_arrow_tables_large_integers` and `test_a_frames_flags_and_categories_count_among_its_features`.
