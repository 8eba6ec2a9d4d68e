# An S3 folder with a marker object read as empty

**Found by** an independent check of the file connectors (a model).

**How it showed.** Two folders gave 10 rows for 20.

**Cause.** The empty object with the folder's name was taken for the input file.

**Fix.** An empty object stands for the folder if anything lies below it. That costs one listing.

**Test.** `tests/data/test_silent_changes.py`: `test_an_empty_object_with_a_folders_name_stands_for_the_folder`.
