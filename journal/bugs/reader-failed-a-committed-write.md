# A reader made a committed write to S3 raise

**Found by** an independent check of the file connectors (a model).

**How it showed.** With a grant for one prefix, a reader that came during a commit helped to move the files. The writer's copy then got `AccessDenied`, and the job failed though its write was made. No release had this bug.

**Cause.** S3 answers 403 for a missing key to such a user, and the commit took only 404 for missing.

**Fix.** After a 403, a move or a read lists the key's folder, and raises only if the key is there. It costs one listing in that case.

**Test.** `test_a_reader_may_help_a_writer_whose_grant_hides_missing_keys` in `tests/data/test_commits.py`.
