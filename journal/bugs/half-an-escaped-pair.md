# Half of an escaped pair in JSON became a NUL

**Found by** an independent check of the file connectors (a model).

**How it showed.** A text with a lone `\ud83d`, past the sampled lines, came out with a NUL character. Within them it was refused as truncated.

**Cause.** Polars' parser accepts it.

**Fix.** A chunk that has such escapes is also checked by the strict parser, which costs a pass. The message names the cause.

**Test.** `tests/data/test_silent_changes.py`: `test_half_of_an_escaped_pair_is_no_nul`.
