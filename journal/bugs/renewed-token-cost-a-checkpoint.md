# A retry with a renewed token went back to step 0

**Found by** an independent check (a model).

**How it showed.** The run had failed because the token expired.

**Cause.** Each changed `--env` variable that the function read was an edit.

**Fix.** An unfinished run and the writes above it take a new credential. The first form took any `*_TOKEN`, and so ignored an edit of `EOS_TOKEN`. Only the names that mean nothing else count now, which leaves out `HF_TOKEN`.

**Test.** `test_nor_is_a_renewed_credential_to_an_unfinished_run` and `test_a_tokenizers_token_is_no_credential`.
