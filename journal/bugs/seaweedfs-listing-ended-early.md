# A listing of SeaweedFS had gaps

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** Just after partitions were dropped, a count gave 994 rows of 1,100. With pages cut to a few keys, overwrites left mixtures.

**Cause.** The store keeps emptied folders for a while. If they use up a page, it skips the rest of the folder above them without a sign. A commit then deleted only the old files that it had listed.

**Fix.** A first fix asked once more from the last key. That missed a gap in the middle, as in a table with two keys, and a whole page of empty folders. Now each folder that has folders or leftovers is listed again by itself, which the store does rightly, and so is each folder that this reveals. A partition with only rows costs no request. A commit deletes its plan's old files whether they are listed or not.

Only a store that calls itself SeaweedFS is treated so, since it would double the listings of a flat table elsewhere. A proxy must pass that header on.

**Test.** `test_a_listing_is_whole_wherever_emptied_folders_fill_its_pages` and those beside it, in `tests/data/test_s3.py`.
