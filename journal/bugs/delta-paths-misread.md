# Delta tables with a colon in a key, or a space in a URL, were refused

**Found by** an independent check of the connectors (a model).

**How it showed.** A key named `ga:date` raised `DataLostError`, and `my%20trips` was said not to exist.

**Cause.** Paths and URLs are both texts. `ga` passed for a scheme, and a `file:` URL for a path.

**Fix.** A log's path is absolute only if it begins with `/`, `file:/` or `SCHEME://`, and a user's `file:` URL is decoded. It costs nothing.

**Test.** `tests/data/lake/test_odd_tables.py`.
