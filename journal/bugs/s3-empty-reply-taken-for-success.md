# An S3 reply with status 200 and no body was taken for success

**Found by** an independent check of the clients and connectors (a model).

**How it showed.** On a mock, an empty reply to a copy lost 1,000 of 4,000 rows, and one to a page of a listing dropped 200 of 1,200.

**Cause.** S3 may send its status before it knows the outcome, and botocore looks for an error only in a body that is not empty.

**Fix.** A reply to either request counts as a server error unless it has its result element. We first required `IsTruncated` and the copy's `ETag`,
but a simple compatible server may leave those out.

**Test.** `tests/data/test_commits.py`: `test_a_reply_with_status_200_and_no_body_is_no_success`.
