# A 404 for an S3 listing was taken for an empty folder

**Found by** an independent check of suspected losses (a model).

**How it showed.** One 404 from a gateway made a glob give 20 rows for 30, and an overwrite keep the old rows.

**Cause.** The client ended a listing at a 404. S3 answers an empty prefix with 200.

**Fix.** A 404 for a listing, or for a missing bucket, is an error. One with no S3 error code is repeated as an outage is. A reply to `HeadObject` has
no body, so its 404 cannot be told apart. The commit asks by listings.

**Test.** `tests/data/test_commits.py`: `test_a_listing_that_gets_404_is_never_taken_for_empty`.
