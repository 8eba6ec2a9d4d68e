# A reader missed a partition that was being overwritten

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** A reader that paused while it listed counted 59 rows of 60.

**Cause.** A name whose file had gone was passed over, and the new file was not among the names.

**Fix.** The folder is listed again, up to eight times, unless the name is a leftover's. A folder whose files vanish all the time is now refused.

**Test.** `test_a_folder_is_listed_again_if_a_name_vanishes`.
