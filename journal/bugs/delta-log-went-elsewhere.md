# A Delta table's log went to another store or folder

**Found by** two independent checks of 0.8.0 (models).

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, the files went to the stated store and the commit to the other.
`s3://lake/trips#2` overwrote `s3://lake/trips`. The library ignored `AWS_CA_BUNDLE`, stood still at another region's bucket, and
sent no checksum under Object Lock.

**Cause.** `deltalake` has its own client. It takes a name for a URL, and fills in each setting that it is not given from the
environment.

**Fix.** `lake/delta_store.py` decides all of it. A name's escapes are decoded once, as other tools do, and the key is
escaped for the library, or refused if that would resolve it. An empty token
is sent as an empty header, so "none" cannot be stated, and the variables are hidden from native code during each call. The region
is the one that botocore is sent to. A checksum is added once the store has refused an upload without one, since some stores
refuse the library's kind. Copying the log through our own client was weighed: it needs deletion vectors, sidecars and the log's
clean-up done again.

**Test.** The last six tests of `tests/data/lake/test_in_s3.py`.
