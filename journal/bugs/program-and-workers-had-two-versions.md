# A program and its workers used two versions of a library

**How it showed.** With `submit --env PYTHONPATH=...`, the program had LightGBM 4.5.0 and its gang 4.7.0, without a word.

**Cause.** Workers were compared only with each other, and not for what a preloaded library imports. A forked worker had its path before it got the variable.

**Fix.** The program's version counts, whichever imports the library first. A warm parent notes the versions of all that it loads, and a worker puts the job's `PYTHONPATH` first.

**Test.** `tests/runtime/test_library_versions.py`.
