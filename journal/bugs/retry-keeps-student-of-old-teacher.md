# A retry kept the student of the old teacher

**Found by** an independent check of retries (a model).

**How it showed.** A job trained a teacher, and a student whose `map_batches` function loaded it by name. The teacher was mended and the key retried. The teacher was trained again, but the old student was returned, with exit code 0.

**Cause.** The program told its workers which run a name meant, and noted nothing. The student's call looked unchanged.

**Fix.** A run's note of what it uses now holds each name that workers loaded, with the job's own run of that name. If the name gives another run at the call, the run begins anew. A run on rows with functions also counts what workers loaded before it, since a function may cache a model; that can repeat a run needlessly. A model of another job, of a skipped call or of the run's own name is still not compared.

**Test.** `test_a_run_is_trained_again_once_the_model_that_it_loaded_was` in `tests/training/test_retry_edits.py`. It also checks that an unchanged teacher keeps its student.
