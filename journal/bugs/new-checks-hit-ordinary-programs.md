# New checks on queries and readers hit ordinary programs

**Found by** an independent check of those fixes (a model), before any release.

**How it showed.** Explicit nulls in a JSON file took its folder's value. `(a - b).filter(a > b).sum()` of counts was refused, and so was a CSV file that ended
in a comment without a line end. Reading the code for these showed that `when(a - b < 0)` could null its own branch.

**Cause.** A file counted as lacking a key if its first record had a null for it. Only `when` guarded arithmetic, and by its unchecked condition. Any last line
needed a line end.

**Fix.** A file holds a key if any of its first records names it, and only folders below the input fill keys in. `filter`, `&` and `|` guard too, all by the checked
condition, which is thus computed twice. Only a last record needs a line end.

**Test.** The cases of `tests/data/test_arithmetic.py`, and in `tests/data/test_silent_changes.py` `test_a_json_file_that_holds_a_key_keeps_its_nulls` and
`test_a_last_line_that_is_no_record_needs_no_line_end`.
