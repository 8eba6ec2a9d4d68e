# Two null keys failed a table of text files

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** `read_csv` raised `TaskError` where a date key and another were both null.

**Cause.** Polars takes two series of one null for the same literal.

**Fix.** A null key is a typed scalar.

**Test.** `test_a_folder_of_text_files_may_have_several_null_keys` in `tests/data/test_others_tables.py`.
