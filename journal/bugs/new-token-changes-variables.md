# A new token sent a job with `--env` to step 0

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After the documented change of token, a job whose `fn` read a variable began anew, and said that the value had changed.

**Cause.** The digests of the values were keyed with the token.

**Fix.** They are salted with the job's nonce. That lies in the same records, so the digest is scrypt, which makes guessing a weak secret slow but not impossible. A job of 0.4.0 has no nonce, and still depends on the token.

**Test.** `test_a_new_token_changes_no_variable_of_a_job` in `tests/training/test_rerun_identity.py`.
