# A proxy hid the gaps in SeaweedFS's listings

**Found by** the manual's own limits.

**How it showed.** Behind a proxy that replaces the `Server` header, files could be missed.

**Cause.** The gaps were filled only if that header named SeaweedFS.

**Fix.** They are filled unless it names Amazon or MinIO. On any other store that costs a second listing of each
searched folder: 215 requests in place of 182 for a query of 28 days.

**Test.** `test_a_listing_has_no_gap_behind_a_proxy_that_hides_the_stores_name` in `tests/data/test_s3_service.py`.
