# Output at a relative path was deleted with its job

**Found by** an independent check of the file connectors (a model).

**How it showed.** A job was submitted from a folder that its node lacks. It wrote `features`, read the rows back and exited with 0, and no file was
left.

**Cause.** The program then runs in its unpacked copy, in the node's scratch folder.

**Fix.** `write_parquet` refuses a folder inside a node's scratch folder, and says what to write. The folder that the user meant does not exist on the
node, so there is no right place to choose. Files that the program writes there by other means still go with the job.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_output_is_never_put_in_a_folder_that_goes_with_the_job`.
