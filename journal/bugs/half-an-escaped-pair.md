# Half of an escaped pair in JSON became a NUL

**Found by** an independent check of the file connectors (a model).

**How it showed.** A text with a lone `\ud83d`, past the sampled lines, came out with a NUL character. Within them it was refused as truncated.

**Cause.** Polars' parser accepts it.

**Fix.** A chunk that has such a half is parsed again with U+FFFD in its place. If a needed column differs, the record is refused, or with
`ignore_errors` kept and counted. A first fix checked whole records, and so refused or dropped rows for a field that was never read.

**Test.** `tests/data/test_silent_changes.py`: `test_half_of_an_escaped_pair_is_no_nul`.
