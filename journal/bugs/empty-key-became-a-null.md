# An empty text in a folder's name became a null

**Found by** an independent check (a model).

**How it showed.** PyArrow and DuckDB write the key `""` as `city=`. It was read as a null, so filters and joins lost those rows, and `group_by` merged two groups. Drumline's own files were right, by the note in their footers.

**Cause.** The name was parsed before the key's type was known, and an empty value counted as a null for every type.

**Fix.** As in Polars, it is an empty text if the key is a text, and a null otherwise. Among texts, a write now tells that partition from the one of nulls. Runs of 0.6.0 keep their nulls, by their dataset version. A program that spells a null as `key=` gets other rows, so this is an upgrade step.

**Tests.** `test_an_empty_key_is_a_text_among_texts_and_a_null_among_numbers`, `test_an_empty_text_is_not_the_partition_of_nulls` and `tests/formats/test_empty_keys.py`.
