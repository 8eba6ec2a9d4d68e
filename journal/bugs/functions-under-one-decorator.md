# Functions under one decorator counted as one

**Found by** an independent check of nightly work and retries (a model).

**How it showed.** A sweep over two of scikit-learn's metrics lost its machine. One call went on with the other's run,
and the results were swapped.

**Cause.** A library's wrapper counted by the name of its code, which all functions under that decorator share. An
unfinished run was also offered before an equal finished one.

**Fix.** In a submitted program's calls, such a function also counts by its own name, and equal calls are matched in
their first order. Stored fingerprints are unchanged, so that saved runs resume, and so are the digests of jobs that
0.4.0 began.

**Test.** `test_library_functions_under_one_decorator_are_told_apart` in `tests/training/test_rerun_values.py`.
