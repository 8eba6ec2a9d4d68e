# A trailing slash on S3 read an object in place of the folder

**Found by** an independent check of the file connectors (a model).

**How it showed.** With an object `days` beside `days/a.csv`, `s3://bucket/days/` gave the object's rows alone.

**Cause.** The slash was stripped before the look-up.

**Fix.** The listing remembers the slash, and then prefers the folder. It costs one request if there is such an object.

**Test.** `tests/data/test_silent_changes.py`: `test_a_trailing_slash_names_the_folder_beside_an_object`.
