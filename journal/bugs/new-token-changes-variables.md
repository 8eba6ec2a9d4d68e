# A new token sent a job with `--env` to step 0

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After the documented change of token, a job whose `fn` read a variable began anew, and said that the value had changed.

**Cause.** The digests of the values were keyed with the token.

**Fix.** They are salted with the job's nonce. That lies in the same records, so the digest is scrypt, which makes guessing a weak secret slow but not impossible. That is no worse than 0.4.0 for whoever reads a controller's disk, which had the values in plain text, and the token beside them. Only someone who sees a failed job's present records, but neither their log nor the token, can now test guesses that they could not. A key that outlasts both a retry and a new token would have to be kept in the same records. A job of 0.4.0 has no nonce, and still depends on the token.

**Test.** `test_a_new_token_changes_no_variable_of_a_job` in `tests/training/test_rerun_identity.py`.
