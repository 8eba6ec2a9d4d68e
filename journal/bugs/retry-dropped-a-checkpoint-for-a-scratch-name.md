# A requeue went back to step 0 if its rows were staged under `tempfile`

**Found by** an independent check (a model).

**How it showed.** An unedited retry trained anew.

**Cause.** A scratch path's form included the try, from before staged rows were compared.

**Fix.** An unfinished run's queries leave the try out, and the bytes decide.

**Test.** `tests/training/test_retry_surroundings.py`.
