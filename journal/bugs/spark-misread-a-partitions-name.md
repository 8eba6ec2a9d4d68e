# Spark misread a partition outside ASCII

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** Spark read `city=M%C3%BCnchen` as `MÃ¼nchen`.

**Cause.** It takes each escape for one character.

**Fix.** Printable characters outside ASCII stay as they are. Old spellings still match, since folders are compared by value.

**Test.** `test_letters_outside_ascii_name_a_folder_as_spark_does` in `tests/data/test_others_tables.py`.
