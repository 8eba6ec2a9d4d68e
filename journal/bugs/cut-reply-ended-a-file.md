# A cut reply from S3 ended a file

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** Behind a gateway that sends no `Content-Length`, 1,077 of 2,000 rows came back.

**Cause.** No reply was compared with the range that had been asked for.

**Fix.** One with another start or length counts as no answer, and is asked for again. It costs nothing.

**Test.** `tests/data/test_short_answers.py`.
