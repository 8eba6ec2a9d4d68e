# A listing of SeaweedFS ended early

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** Just after partitions were dropped, a count gave 994 rows of 1,100.

**Cause.** The store lets empty folders use up a page, and then says that there is no more.

**Fix.** A store that calls itself SeaweedFS is asked once more, from the last key. That is one more request for each recursive listing there. A proxy that hides the store's name, or a whole page of empty folders, would still end it early. Neither was tested.

**Test.** `test_a_listing_goes_on_past_a_page_that_emptied_folders_have_used_up`.
