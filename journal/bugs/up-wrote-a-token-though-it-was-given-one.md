# `up` wrote a token though it was given one

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** A copy of the folder of `drumline up` opened itself, since the token lay in it.

**Cause.** `up` ignored `$DRUMLINE_TOKEN`, so there was no way to keep the token on another disk.

**Fix.** A folder without a token's file uses the given one, and writes none. By default the token still lies there, since a disk that starts unattended opens for anyone.

**Test.** `test_a_token_that_is_given_is_written_nowhere` in `tests/launch/test_up_and_down.py`, and the expected failure after it.
