# A folder's name did not give its partition key

**Found by** an independent check of the file connectors (a model).

**How it showed.** A day that another tool added to a table had null keys. A renamed partition kept its old key, and
`hive_schema=` was ignored for it.

**Cause.** Once any sampled file held or noted a key, no folder was looked at for it.

**Fix.** Each file that lacks the key takes it from its folder, in all three formats. A footer's note counts only while it agrees
with the folder's name. This is done for each file, since grouping the reads by folder would have changed saved runs' blocks.

**Test.** `tests/data/test_silent_changes.py`: `test_a_folder_gives_its_key_to_the_files_that_lack_it` and
`test_a_renamed_partition_has_its_new_key`.
