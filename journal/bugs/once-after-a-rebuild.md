# `dl.once` ran its function again on a rebuilt cluster

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A keyed job failed after a call of `once`. On a new cluster with the same backup, the key began anew and the function ran again.

**Cause.** The backup has only [the keys of finished jobs](forgotten-keys.md).

**Fix.** None has been tried. It needs each result in the backup before `once` returns, which is a new part of that format, and would store values that may be secrets. Refusing an unfinished key would stop the night that a rebuild is meant to save.

**Test.** `test_once_is_not_repeated_by_an_unfinished_key_on_a_new_cluster` in `tests/training/test_rerun_gaps.py`, which is expected to fail.
