# A new token gave a job another seed

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After the token was changed, a retry drew other first weights, and its run went back to step 0.

**Cause.** The seed came from the token and the job's number.

**Fix.** A job's record has a random nonce, from which the seed comes. Jobs of 0.4.0 have none, and keep the old seed.

**Test.** `test_a_jobs_seed_comes_from_its_record_and_not_from_the_token` in `tests/training/test_rerun_identity.py`.
