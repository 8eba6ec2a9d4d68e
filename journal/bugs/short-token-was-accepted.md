# A short token was accepted

**Found by** a check of the limits that the manual listed (a model).

**How it showed.** A cluster started with the token `secret`, which anyone who can reach a port could guess offline.

**Cause.** Nothing checked it.

**Fix.** No controller or node starts with fewer than 16 characters. A cluster that has such a token must change it. The first advice, to run
`drumline token`, only printed the short one again, so it now says to move the file away.

**Test.** `tests/launch/test_up_and_down.py`: `test_a_token_that_could_be_guessed_starts_nothing`.
