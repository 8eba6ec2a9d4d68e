# A JSON key in another case was null under a schema

**Found by** an independent check of the file connectors (a model).

**How it showed.** Every `Delay` of a file was null if its first record lacked the key.

**Cause.** With `schema=`, spellings came from the first line alone.

**Fix.** A chunk with nulls is searched for the names in another case, which costs two passes of a regular expression.

**Test.** `tests/data/test_silent_changes.py`: `test_a_json_key_in_another_case_is_read_with_a_schema`.
