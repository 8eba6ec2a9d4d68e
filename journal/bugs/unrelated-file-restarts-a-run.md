# An unrelated file sent a run back to step 0

**Found by** an independent check of two older histories (a model).

**How it showed.** A run that calls `np.log` began anew because a file called `log` had changed.

**Cause.** Every string in a digest was taken for a possible path, the names of variables and syntax nodes included.

**Fix.** Only string constants and values count. That showed a second bug: a written file had been matched to its folder
only through the variable's name, so paths are now compared in absolute form.

**Test.** `test_a_file_that_is_named_like_a_part_of_the_code_is_unrelated` in `tests/training/test_rerun_values.py`.
